"""With --state-mirror, a restore of the cluster's folder deletes the confirmed jobs of analysts added since the backup.

The state catches up from the mirror, but the list of users does not. So Bob, who is missing from the old list, counts
as revoked: his finished detached job is cancelled and its results are deleted from the state and the mirror, with no
message. Putting the newer list back does not help. Eve, who was revoked since the backup, is let in again (B10, B11, S3).

--control takes the backup after those changes to the list.
"""

import os
import shutil
import signal
import time

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        lab, backup, mirror = cluster.file.parent, cluster.folder / "backup", cluster.folder / "mirror"
        users = lab / "cluster.json.private" / "users"
        cluster.options = ["--state-mirror", mirror]
        cluster.start_scheduler()
        cluster.start_workers(2)
        ada, bob, eve = (cluster.folder / f"{name}.json" for name in ("ada", "bob", "eve"))
        cluster.cli("user", "add", "ada", "-o", ada)
        cluster.cli("user", "add", "eve", "-o", eve)
        if not CONTROL:
            shutil.copytree(lab, backup)
        cluster.cli("user", "add", "bob", "-o", issued := cluster.folder / "issued.json")
        shutil.copy(issued, bob)  # as the command says to
        cluster.cli("user", "revoke", "eve")
        if CONTROL:
            shutil.copytree(lab, backup)
        jobs = {}
        for file in (ada, bob):
            with tidegraph.Client(file, progress=False) as client:
                job = client.submit(os.urandom, 100_000, detach=True)
                jobs[file] = job.id, job.result(30)
        saved = lambda: sorted(path.name for path in mirror.rglob("results-*"))
        say("in the mirror:", saved())
        newer = users.read_bytes()
        cluster.stop_scheduler(signal.SIGKILL)
        lab.rename(cluster.folder / "lost")  # the workers may make their log folder again
        shutil.rmtree(cluster.folder / "lost", ignore_errors=True)
        shutil.copytree(backup, lab, dirs_exist_ok=True)
        started = cluster.start_scheduler()
        time.sleep(3)
        say(started.log.read_text().strip())
        say("in the mirror:", saved())
        bad = False
        try:
            with tidegraph.Client(eve, progress=False) as client:
                say("revoked Eve computes", client.submit(abs, -1).result(20))
                bad = True
        except Exception as error:
            say("Eve is refused:", type(error).__name__)
        users.write_bytes(newer)  # the best that an operator could do
        for file, (name, value) in jobs.items():
            with tidegraph.Client(file, progress=False) as client:
                try:
                    say(file.stem, "has the same value:", same := client.job(name).result(30) == value)
                    bad |= not same
                except Exception as error:
                    say(file.stem, repr(error))
                    bad = True
        return bad


main(shows_bug)
