"""Replacing credentials as security.md says loses every detached result and dataset (B8, S5).

It says to stop the scheduler, delete its file and issue everything anew. The state, its mirror and
the checkpoints are all tied to the key in that file. The next start sets the state aside as another
cluster's, and would take it back only for the file that has been deleted. No command fails.

Both should be read unchanged. In the control the file is not deleted.
With ``--live`` the workers are left running, over TLS. No old file may be admitted afterwards.
"""

import shutil
import sys
import zlib

from kit import CONTROL, PROMISE, main, say, within
from kit.operating import Cluster
from readings import digest, readings

from tidegraph import Client

LIVE = "--live" in sys.argv


def check():
    with Cluster() as cluster:
        cluster.options = ["--checkpoint-dir", cluster.folder / "shared" / "checkpoints", *["--tls"] * LIVE]
        cluster.start_scheduler()
        cluster.cli("user", "add", "ada", "-o", ada := cluster.file.with_name("ada.json"))
        old = cluster.start_workers(2, "--drain-grace", "8")
        with Client(ada, progress=False) as client:
            client.publish_dataset(readings=readings().persist())
            job = client.submit(readings(), detach=True)
            name, right = job.id, (digest(client.get_dataset("readings")), zlib.crc32(job.result()))
        copies = [shutil.copy(x, f"{x}.old") for x in (cluster.file, ada)]
        old = [] if LIVE else old
        for worker in old:
            worker.terminate()
        say("the workers exit with", [worker.wait(60) for worker in old])
        cluster.stop_scheduler()
        if not CONTROL:
            cluster.file.unlink()
        scheduler = cluster.start_scheduler(must=CONTROL)
        say(scheduler.log.read_text())
        if scheduler.poll() is not None:
            return "the start is refused, but the only key to the state has been deleted"
        cluster.cli("worker-file", "-o", cluster.worker_file)
        cluster.cli("user", "add", "ada", "-o", ada)
        cluster.start_workers(2)
        for copy in () if CONTROL else copies:
            if not isinstance(within(PROMISE, lambda x=copy: Client(x).status()), Exception):
                return f"{copy} is still admitted"
        with Client(ada, progress=False) as client:
            found = (
                within(PROMISE, lambda: digest(client.get_dataset("readings"))),
                within(PROMISE, lambda: zlib.crc32(client.job(name).result())),
            )
        if found != right:
            return f"the dataset and the job gave {found!r}, and not {right}"


main(check)
