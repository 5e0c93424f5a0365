"""Workers are drained while their scheduler is frozen, and the next while it is dead (B8, O3).

A dataset and a future that cannot be made again must be read unchanged after each. The storage
must be left with no notes. In the control the scheduler is left alone.
"""

import os
import signal

from kit import CONTROL, PROMISE, main, say, until, within
from kit.operating import Cluster
from readings import digest, readings

from tidegraph import Client


def check():
    with Cluster() as cluster:
        storage = cluster.folder / "shared" / "checkpoints"
        cluster.options = ["--checkpoint-dir", storage]
        cluster.start_scheduler()
        workers = cluster.start_workers(2, "--drain-grace", "10")
        with Client(cluster.file, progress=False) as client:
            for fault in signal.SIGSTOP, signal.SIGKILL:
                data, future = readings().persist(), client.submit(os.urandom, 1 << 20)

                def read(data=data, future=future):
                    return digest(data), client.submit(sum, future).result()

                right = read()
                if not CONTROL:
                    cluster.scheduler.send_signal(fault)
                for worker in workers:
                    worker.terminate()
                say(fault.name, "and the workers exit with", [x.wait(60) for x in workers])
                if cluster.scheduler.poll() is None:
                    cluster.scheduler.send_signal(signal.SIGCONT)
                else:
                    cluster.start_scheduler()
                workers = cluster.start_workers(2, "--drain-grace", "5")
                if (found := within(PROMISE, read)) != right:
                    return f"after {fault.name} the values gave {found!r}, and not {right}"
            until(lambda: not list(storage.glob("*/*.left")), 60, "the notes to go")


main(check)
