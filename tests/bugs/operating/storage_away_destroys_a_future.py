"""A future that a drain saved is lost if it is asked for before storage is mounted (B8, O3).

The only worker drains, and the value goes to ``--checkpoint-dir``. The next worker has not mounted
that yet. After two leases the call runs again, gives another value, and fails for good, though its
pack is intact. A persisted collection's pack would be kept (J87), but futures get no trial.

The early read may fail. Once a worker has the mount, the future should give its value.
In the control the first worker has the mount. Needs root and ``unshare``.
"""

import os
import zlib

from kit import CONTROL, PROMISE, HarnessError, main, say, within
from kit.operating import Cluster

from tidegraph import Client


def check():
    with Cluster("--no-compare-mounts") as cluster:
        storage = cluster.folder / "shared" / "checkpoints"
        cluster.start_scheduler("--checkpoint-dir", storage, "--lease", "6")
        (old,) = cluster.start_workers(1, "--drain-grace", "8")
        with Client(cluster.file, progress=False) as client:
            sample = client.submit(os.urandom, 200_000)

            def digest():
                return client.submit(zlib.crc32, sample).result()

            right = digest()
            old.terminate()
            old.wait(60)
            if not any(x.is_file() for x in storage.glob("tidegraph-*/[0-9]*/*")):
                raise HarnessError("the drain saved nothing")
            mount = 'mount -t tmpfs none "$0" && exec "$@"'
            bare = ["unshare", "-m", "sh", "-c", mount, storage.parent]
            cluster.start_workers(1, prefix=() if CONTROL else bare)
            say(f"the early read: {within(25, digest)!r:.200}")
            cluster.start_workers(1)
            found = within(PROMISE, digest)
        if found != right:
            return f"the future gave {found!r}, and not {right}"


main(check)
