"""With a scheduler that does not answer, a ``submit`` is not refused if a call with a large argument has just become ready.

That call has 300 MB to send, so the thread that also refuses new calls waits for room in its upload, without limit.
With ``--control`` it has 30 MB.
"""

import signal
import time

from kit import CONTROL, HarnessError, main
from kit.core import Cluster

import tidegraph


def size(_, data):
    return len(data)


def scenario():
    with Cluster() as cluster:
        cluster.add_workers(1, "--memory-limit", "2GB")
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        data = bytes(30_000_000 if CONTROL else 300_000_000)
        first = client.submit(time.sleep, 6)
        _earlier = client.submit(size, first, data)
        first.result()
        cluster.scheduler.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        began = time.monotonic()
        try:
            client.submit(abs, -3).result(20)
        except TimeoutError:
            print("the call was neither refused nor answered in 20 s")
            return True
        except tidegraph.SchedulerUnavailable:
            return time.monotonic() - began > 6
        raise HarnessError("it was answered")


main(scenario)
