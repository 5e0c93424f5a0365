"""After one machine's library is upgraded in place, new graphs silently mix both versions (O9, B1).

Two machines have their own environments. The operator upgrades the first one's, and its worker is
killed and so replaced by its launcher. The new worker still reports the old version, but runs the
new. A graph that is submitted afterwards returns values of both, with no error.

--unrestarted submits between the upgrade and any restart, where the manual says that a task raises.
In the control the whole ``tidegraph worker`` command is started again.
"""

import signal
import sys
import time
from collections import Counter

import dask
import installs
from kit import CONTROL, kill, main, say, send, until, within
from kit.operating import Cluster

from tidegraph import Client, TidegraphError


def zero(_):
    import labunits

    time.sleep(0.3)
    return labunits.ZERO


def check():
    with Cluster() as cluster:

        def pids():
            return set(cluster.status()["scheduler"]["worker_pids"].values())

        first, second = (installs.make(cluster.folder / name) for name in ("first", "second"))
        for environment in first, second:
            installs.install(environment, "1.0", 273.0)
        cluster.start_scheduler()
        launcher = installs.start_worker(cluster, first, "--count", "1")
        upgraded = pids()
        installs.start_worker(cluster, second, "--count", "1")
        installs.install(first, "1.1", 273.15)
        if CONTROL:
            kill(launcher)
            installs.start_worker(cluster, first, "--count", "1")
        elif "--unrestarted" not in sys.argv:
            send(upgraded, signal.SIGKILL)
            until(lambda: len(pids() - upgraded) == 2, 60, "the replacement")
        with Client(cluster.file, progress=False) as client:
            answer = within(90, client.submit([dask.delayed(zero)(n) for n in range(40)]).result)
        if isinstance(answer, TidegraphError):
            return say("it failed, as it may:", str(answer)[:300])
        if len(set(answer)) > 1:
            return f"one graph returned a mixture, with no error: {dict(Counter(answer))}"


main(check)
