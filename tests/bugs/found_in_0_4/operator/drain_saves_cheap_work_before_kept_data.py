"""A drain into --checkpoint-dir saves work that could be redone first, and persisted data last.

Breaks P118 (operating.md: "what they hold is saved, the most valuable first").

Ada has 100 MB that cannot be made again. Bob's running job holds 220 MB that takes no time to make.
The checkpoint folder has 250 MB. With storage, ``stranding.save`` skips the irreplaceable tiers and
orders all the others at once, with no limit. ``replication._save_stranded`` orders the irreplaceable
ones only afterwards. So Bob's values take the room, as they would take the time of a slow store.

It runs itself under `unshare -rm`, for a small disk. --control leaves out Bob's job.
"""

import contextlib
import os
import subprocess
import sys

from kit import CONTROL, CannotTell, Cluster, said, until, verdict

ADA = """
    import hashlib, os, pathlib, time
    import dask
    from tidegraph import Client

    def digest(data):
        return hashlib.md5(data).hexdigest()

    with Client(progress=False) as client:
        kept = client.persist([dask.delayed(os.urandom, pure=False)(10**7) for _ in range(10)])
        digests = [dask.delayed(digest)(x) for x in kept]
        before = dask.compute(*digests)
        print("READY", flush=True)
        while not pathlib.Path("go").exists():
            time.sleep(0.1)
        try:
            print("SAME", dask.compute(*digests) == before)
        except Exception as error:
            print("SAME", False, type(error).__name__, error)
"""
BOB = """
    import pathlib, time
    import dask
    from tidegraph import Client

    def load(n):
        return bytes([n]) * 10**7

    def slow_step(*parts):
        while not pathlib.Path("go").exists():
            time.sleep(0.1)

    def total(_, *parts):
        return sum(map(len, parts))

    with Client(progress=False) as client:
        parts = [dask.delayed(load)(n) for n in range(22)]
        step = dask.delayed(slow_step)(*map(dask.delayed(len), parts))
        client.submit(dask.delayed(total)(step, *parts), detach=True)
"""


def held(cluster):
    return sum(user["held_bytes"] for user in cluster.status()["users"])


def main():
    with Cluster() as cluster, contextlib.ExitStack() as stack:
        (disk := cluster.root / "disk").mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=250m", "disk", disk]).returncode:
            raise CannotTell("cannot mount a small disk")
        stack.callback(subprocess.run, ["umount", "-l", disk])

        def used():
            return [x.stat().st_size // 10**6 for x in disk.glob("*/*/*/*.pack")]

        cluster.start_scheduler("--checkpoint-dir", disk / "checkpoints")
        cluster.start_workers(1, "--memory-limit", "2GB", "--drain-grace", "15")
        script = cluster.launch_script(ADA, file=cluster.user("ada"))
        until(lambda: "READY" in script.log.read_text(), 90, "the data")
        if not CONTROL:
            cluster.script(BOB, file=cluster.user("bob"), name="bob")
            until(lambda: held(cluster) > 315e6, 30, "Bob's values")
        print("MB of packs before the drain:", before := used())
        if sum(before) > 100:
            raise CannotTell("ordinary checkpoints have taken the room")
        cluster.drain_all()
        print("and after it:", used())
        cluster.start_workers(1, "--memory-limit", "2GB")
        (cluster.work / "go").touch()
        script.wait(150)
        print(same := said(script.log.read_text(), "SAME"))
    if same != "True":
        print("BUG: the persisted data is lost")
    return same == "True"


if "IN_OWN_MOUNTS" not in os.environ:
    command = ["unshare", "-rm", sys.executable, *sys.argv]
    os.execvpe("unshare", command, os.environ | {"IN_OWN_MOUNTS": "1"})
verdict(main)
