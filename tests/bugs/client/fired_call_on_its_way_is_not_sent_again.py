"""A fired call that is on its way to a paused scheduler fails, and so does a fired call's input.

Closing only logs it. In the control the scheduler is not paused.
"""

import signal
from pathlib import Path

from kit import CONTROL, Background, family, main, send
from kit.core import Cluster

from tidegraph import Client, fire_and_forget


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        alone, chained = paths = [Path(cluster.shared, name) for name in ("alone", "chained")]
        client = Client(cluster.file)
        client.submit(abs, 1).result()
        paused = [] if CONTROL else family(cluster.scheduler.pid)
        send(paused, signal.SIGSTOP)
        fire_and_forget(client.submit(Path.write_text, alone, "1"))
        fire_and_forget(client.submit(Path.write_text, chained, client.submit(str, 1)))
        (closing := Background(client.close)).wait(8)
        send(paused, signal.SIGCONT)
        closing.wait(90)
        lost = [path.name for path in paths if not path.exists()]
        return lost and f"{lost} never ran"


main(check)
