"""A start beside an old list of users overwrites the spare, which alone had the analysts who were added since (B10, S3).

The list is put back from a backup. Since that, one analyst was added and another revoked. The new one is shut out, so the operator
deletes the list, which "is made again in full" from its spare. It is not, and no credentials reach that analyst's job any more.

--control revokes nobody.
"""

import os

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        listed, ada = cluster.state.parent / "users", cluster.folder / "ada.json"
        cluster.start_scheduler()
        cluster.start_workers(1)
        cluster.cli("user", "add", "eve", "-o", cluster.folder / "eve.json")
        backup = listed.read_bytes()
        cluster.cli("user", "add", "ada", "-o", ada)
        if not CONTROL:
            cluster.cli("user", "revoke", "eve")
        with tidegraph.Client(ada, progress=False) as client:
            value = (job := client.submit(os.urandom, 1000, detach=True)).result(30)
        cluster.stop_scheduler()
        listed.write_bytes(backup)
        cluster.start_scheduler()
        cluster.stop_scheduler()
        listed.unlink()
        cluster.start_scheduler()
        cluster.cli("user", "add", "ada", "-o", again := cluster.folder / "again.json")
        for file in ada, again:
            try:
                with tidegraph.Client(file, progress=False) as client:
                    return client.job(job.id).result(20) != value
            except (tidegraph.TidegraphError, OSError) as error:
                say(file.name, repr(error))
        return True


main(shows_bug)
