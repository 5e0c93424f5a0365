"""A state cannot go back to its usual path once a new volume is mounted there (B10, D9).

The state's volume is lost. The operator catches up on another disk, as the refusal says. With a new volume at the old path, the usual
command is refused for good, since that "is not mounted", and the refusal has no way out that keeps the path.

--control mounts the old volume again, emptied. Needs root and `unshare`.
"""

import os
import shutil
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say
from kit.operating import Cluster


def shows_bug():
    with Cluster() as cluster:
        old, new, point = folders = [cluster.folder / x for x in ("old", "new", "mnt")]
        for folder in folders:
            folder.mkdir()
        mirror = "--state-mirror", cluster.folder / "mirror"
        usual = "--state-dir", point / "ours", *mirror
        try:
            subprocess.run(["mount", "--bind", old, point], check=True)
            cluster.start_scheduler(*usual)
            cluster.stop_scheduler()
            subprocess.run(["umount", "-l", point], check=True)
            shutil.rmtree(old / "ours")
            cluster.start_scheduler(*mirror)
            cluster.stop_scheduler()
            subprocess.run(["mount", "--bind", old if CONTROL else new, point], check=True)
            say(said := (started := cluster.start_scheduler(*usual, must=False)).log.read_text().strip())
            if f"give-up {point / 'ours'}`" in said:
                cluster.cli("give-up", point / "ours")
                started = cluster.start_scheduler(*usual, must=False)
            return started.poll() is not None or bool(cluster.status()["scheduler"]["state_error"])
        finally:
            subprocess.run(["umount", "-l", point], capture_output=True)


main(shows_bug)
