"""The next restart after a change of credentials loses every detached job (B8, S5).

The new cluster file inherits the state's name, but the following start writes it again without that.
It then sets the state aside as another cluster's. In the control the file is not deleted.
"""

import zlib

from kit import CONTROL, PROMISE, main, within
from kit.operating import Cluster
from readings import readings

from tidegraph import Client


def check():
    with Cluster() as cluster:
        cluster.start_scheduler()
        cluster.start_workers(1)
        with Client(cluster.file, progress=False) as client:
            job = client.submit(readings(), detach=True)
            name, right = job.id, zlib.crc32(job.result())
        cluster.stop_scheduler()
        if not CONTROL:
            cluster.file.unlink()
        for start in range(1, 4):
            cluster.start_scheduler()
            with Client(cluster.file, progress=False) as client:
                found = within(PROMISE, lambda: zlib.crc32(client.job(name).result()))
            if found != right:
                return f"at start {start} the job gave {found!r}"
            cluster.stop_scheduler()


main(check)
