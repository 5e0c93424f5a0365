"""With a mirror, a damaged list of users still stops every start if the cluster has no analysts yet (B10).

--control leaves the list alone.
"""

import time

from kit import CONTROL, main, say
from kit.operating import Cluster


def shows_bug():
    with Cluster() as cluster:
        cluster.options = ["--state-mirror", cluster.folder / "mirror"]
        cluster.start_scheduler()
        cluster.start_workers(1)
        time.sleep(1)
        cluster.stop_scheduler()
        say((users := cluster.state.parent / "users").read_text())
        if not CONTROL:
            users.write_bytes(b"")
        say((started := cluster.start_scheduler(must=False)).log.read_text().strip())
        return started.poll() is not None


main(shows_bug)
