"""Results that are being saved as the state moves back stay in the mirror alone, and `status` reports no trouble (B11, D4).

The mirror stands in for a full disk, and a detached job's large results are on their way to it. Room is freed, and
the state moves back. Only the results that were complete by then are copied, and nothing looks again. When the
mirror's storage is later lost, and the workers have been replaced, so is the job.

--control lets the results be saved before room is freed. Needs root and `unshare`.
"""

import os
import shutil
import signal
import subprocess
import sys
import time
import zlib

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say, until
from kit.operating import Cluster

import tidegraph


def draw(note):
    value = os.urandom(150_000_000)
    note.write_text(str(zlib.crc32(value)))
    while not note.with_name("go").exists():
        time.sleep(0.05)
    return value


def shows_bug():
    with Cluster() as cluster:
        (disk := cluster.folder / "disk").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "disk", disk], check=True)
        cluster.options = ["--state-dir", disk / "state", "--state-mirror", mirror := cluster.folder / "mirror"]
        try:
            cluster.start_scheduler()
            (worker,) = cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=1M"], capture_output=True)
                client.submit(len, os.urandom(50_000)).result(30)
                until(lambda: "only in its mirror" in client.status().driver.state_error, 30, "the mirror to stand in")
                job = client.submit(draw, cluster.work / "sum", detach=True)
                time.sleep(24)  # it tries to move back every 30 s
                (cluster.work / "go").touch()
                until(lambda: list(mirror.rglob("results-*.part")), 30, "the results to be under way")
                if CONTROL:
                    until(job.done, 60, "the job")
                worker.send_signal(signal.SIGSTOP)  # for some 6 s, in place of larger results or a slower link
                (disk / "filler").unlink()
                until(lambda: not client.status().driver.state_error, 12, "the state to move back")
                worker.send_signal(signal.SIGCONT)
                until(job.done, 60, "the job")
                time.sleep(float(os.environ.get("LINGER", 3)))
                say("trouble in status:", repr(client.status().driver.state_error))
            say("on disk:", [str(x.relative_to(cluster.folder)) for x in cluster.folder.rglob("results-*")])
            cluster.stop_scheduler()
            worker.kill()
            shutil.rmtree(mirror)
            cluster.cli("give-up", mirror)
            cluster.start_scheduler()
            cluster.start_workers(1)
            right = int((cluster.work / "sum").read_text())
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return zlib.crc32(client.job(job.id).result(30)) != right
                except tidegraph.TidegraphError as error:
                    say(repr(error))
                    return True
        finally:
            subprocess.run(["umount", "-l", disk], capture_output=True)


main(shows_bug)
