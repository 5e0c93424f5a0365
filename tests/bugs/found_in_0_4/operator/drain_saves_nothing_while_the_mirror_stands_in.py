"""While --state-mirror stands in for a full state disk, a drain saves nothing and loses datasets.

Breaks P104 and P118 (operating.md: "A --state-mirror also stands in for a full or failing state
disk").

Work goes on in the mirror, and detached results go there too. But ``sessions/refuge.py`` writes
packs only to the state's own folder, which is full, and never to the mirror, which has room. The
scheduler is never restarted.

It runs itself under `unshare -rm`, for a small disk. --control leaves that disk empty.
"""

import contextlib
import os
import subprocess
import sys

from kit import CONTROL, CannotTell, Cluster, said, until, verdict

PUBLISH = """
    import hashlib, os
    import dask
    from tidegraph import Client

    with Client(progress=False) as client:
        parts = [dask.delayed(os.urandom, pure=False)(100_000) for _ in range(4)]
        client.publish_dataset(parts=client.persist(parts))
"""
READ = """
    import hashlib
    import dask
    from tidegraph import Client

    with Client(progress=False) as client:
        try:
            parts = dask.compute(*client.get_dataset("parts"))
            print("DATA", hashlib.md5(b"".join(parts)).hexdigest())
        except Exception as error:
            print("DATA", type(error).__name__, error)
"""


def fill(path):
    with open(path, "wb", buffering=0) as file, contextlib.suppress(OSError):
        while file.write(bytes(1 << 16)):
            pass


def main():
    with Cluster() as cluster, contextlib.ExitStack() as stack:
        (disk := cluster.root / "disk").mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "disk", disk]).returncode:
            raise CannotTell("cannot mount a small disk")
        stack.callback(subprocess.run, ["umount", "-l", disk])
        mirror = cluster.root / "mirror"
        cluster.start_scheduler("--state-dir", disk / "state", "--state-mirror", mirror)
        cluster.start_workers(2, "--drain-grace", "10")
        cluster.script(PUBLISH)
        if not CONTROL:
            fill(disk / "filler")
            until(lambda: "only in its mirror" in cluster.cli("status").stdout, 90, "the mirror")
        before = said(cluster.script(READ, name="read"), "DATA")
        cluster.drain_all()
        cluster.start_workers(2)
        after = said(cluster.script(READ, name="read"), "DATA")
        print(*(x for x in cluster.scheduler.log.read_text().splitlines() if "ERROR" in x), sep="\n")
    print("before:", before, "\nafter: ", after)
    if len(before) != 32:
        raise CannotTell("the dataset could not be read before the drain")
    if after != before:
        print("BUG: the drain lost the dataset")
    return after == before


if "IN_OWN_MOUNTS" not in os.environ:
    command = ["unshare", "-rm", sys.executable, *sys.argv]
    os.execvpe("unshare", command, os.environ | {"IN_OWN_MOUNTS": "1"})
verdict(main)
