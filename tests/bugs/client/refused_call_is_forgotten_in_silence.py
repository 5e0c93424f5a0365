"""``fire_and_forget(client.submit(save))`` is dropped if the scheduler is silent for 4 s.

Nothing raises, nothing is printed, and the script ends with status 0. In the control the scheduler
is not paused.
"""

import signal
import sys
from pathlib import Path

from kit import CONTROL, family, main, send, until, wait_until
from kit.core import Cluster

from tidegraph import Client, fire_and_forget


def nightly(file, folder):
    with Client(file) as client:
        client.submit(abs, 1).result()
        (folder / "computed").mkdir()
        until((folder / "go").exists)
        fire_and_forget(client.submit(Path.write_text, folder / "saved", "the result"))


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        folder = Path(cluster.shared)
        script = cluster.launch(
            [sys.executable, __file__, "nightly", cluster.file, folder], "script"
        )
        until((folder / "computed").exists, 90, "the script")
        paused = [] if CONTROL else family(cluster.scheduler.pid)
        send(paused, signal.SIGSTOP)
        (folder / "go").mkdir()
        wait_until(lambda: script.poll() is not None, 8)
        send(paused, signal.SIGCONT)
        was_told = script.wait(90) != 0 or script.log.read_text()
        is_lost = not (was_told or wait_until((folder / "saved").exists, 10))
        return is_lost and "the script ended well and said nothing, but its call never ran"


if sys.argv[1:2] == ["nightly"]:
    nightly(sys.argv[2], Path(sys.argv[3]))
else:
    main(check)
