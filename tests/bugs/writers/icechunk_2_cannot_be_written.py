"""With Icechunk 2, every write raises ``AttributeError`` once a client has been opened.

Its stores have no ``_for_fork``. Run this with it if you can. Icechunk 1's store has that attribute
taken away first. The control opens no client.
"""

import tempfile

import icechunk
import kit
import zarr

from tidegraph import Client


def check():
    icechunk.set_logs_filter("error")
    if not kit.CONTROL:
        Client(workers=1, dashboard_address=None, progress=False).close()
    with tempfile.TemporaryDirectory() as folder:
        repository = icechunk.Repository.create(icechunk.local_filesystem_storage(folder))
        store = repository.writable_session("main").store
        vars(store).pop("_for_fork", None)
        try:
            zarr.create_array(store, name="a", shape=(4,), dtype="f8")[:] = 1
        except AttributeError as error:
            return repr(error)
    return None


if __name__ == "__main__":
    kit.main_with_exit_hooks(check)
