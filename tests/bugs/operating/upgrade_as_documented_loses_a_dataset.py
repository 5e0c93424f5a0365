"""An upgrade made as the changelog says loses every dataset that cannot be made again (B8, C12).

It says to stop the old scheduler first. The old workers cannot join a scheduler with another
protocol, so they must be stopped too, and without a scheduler they save nothing in
``--checkpoint-dir``. Every process is stopped with SIGTERM, and nothing fails. The release makes no
difference, so this script uses one. It shows as well from af1c33f2 to its successor.

The dataset should be read unchanged. In the control the workers are stopped before the scheduler.
"""

from kit import CONTROL, PROMISE, main, say, within
from kit.operating import Cluster
from readings import digest, readings

from tidegraph import Client


def check():
    with Cluster() as cluster:
        cluster.options = ["--checkpoint-dir", cluster.folder / "shared" / "checkpoints"]
        cluster.start_scheduler()
        old = cluster.start_workers(2, "--drain-grace", "8")
        with Client(cluster.file, progress=False) as client:
            client.publish_dataset(readings=readings().persist())
            right = digest(client.get_dataset("readings"))
        if not CONTROL:
            cluster.stop_scheduler()
        for worker in old:
            worker.terminate()
        say("the workers exit with", [worker.wait(60) for worker in old])
        if CONTROL:
            cluster.stop_scheduler()
        cluster.start_scheduler()
        cluster.start_workers(2)
        with Client(cluster.file, progress=False) as client:
            found = within(PROMISE, lambda: digest(client.get_dataset("readings")))
        if found != right:
            return f"the dataset gave {found!r}, and not {right}"


main(check)
