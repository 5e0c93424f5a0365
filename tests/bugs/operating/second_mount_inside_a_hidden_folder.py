"""A state folder that is a mount inside the private folder is open to tasks by its other name, and status shows no gap (S5, S6).

To give the state a quick disk, the operator binds a folder of that disk to cluster.json.private/state. Other names are sought
only for the outermost hidden paths, and only on their own file systems, so those of a mount inside one are missed.

--control binds the same folder outside the private folder, and names it with --state-dir. Needs root and `unshare`.
"""

import os
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, HarnessError, main, say
from kit.operating import Cluster

import tidegraph


def look(folder):
    import glob

    found = {}
    for file in glob.glob(f"{folder}/epoch-*/*"):
        with open(file, "r+b") as opened:
            found[os.path.basename(file)] = opened.read()
    return found


def shows_bug():
    with Cluster() as cluster:
        (quick := cluster.folder / "quick").mkdir(0o700)
        state = cluster.folder / "state" if CONTROL else cluster.state
        cluster.state.parent.mkdir(0o700)
        state.mkdir()
        subprocess.run(["mount", "--bind", quick, state], check=True)
        try:
            cluster.start_scheduler(*["--state-dir", state] * CONTROL)
            for name in ("ada", "eve"):
                cluster.cli("user", "add", name, "-o", cluster.folder / f"{name}.json")
            cluster.start_workers(1)
            with tidegraph.Client(cluster.folder / "ada.json", progress=False) as client:
                secret = client.submit(os.urandom, 100_000, detach=True).result(60)
            with tidegraph.Client(cluster.folder / "eve.json", progress=False) as client:
                if client.submit(look, str(state)).result(60):
                    raise HarnessError("tasks are not confined here")
                found = client.submit(look, str(quick)).result(60)
            say("eve opened to write:", list(found), "with ada's result:", any(secret in x for x in found.values()))
            say("gaps in status:", gaps := cluster.status()["scheduler"]["unconfined"])
            return bool(found) and not any(str(quick) in gap for gap in gaps)
        finally:
            subprocess.run(["umount", "-l", state], capture_output=True)


main(shows_bug)
