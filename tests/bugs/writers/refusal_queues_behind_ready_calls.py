"""With a scheduler that does not answer, a ``submit`` is not refused within 5 s.

Earlier calls whose input has just finished are sent one batch at a time, and each batch waits 4 s
for the silent scheduler. The new call queues behind all of them. With ``--control`` there are none.
"""

import signal
import time

import kit
from kit.writers import Cluster, main

import tidegraph


def check(folder):
    with Cluster(folder, 1) as cluster:
        client = cluster.client()
        first = client.submit(time.sleep, 2)
        count = 0 if kit.CONTROL else 100
        earlier = [client.submit(str, first, priority=n) for n in range(count)]
        first.result()
        cluster.scheduler.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        began = time.monotonic()
        try:
            client.submit(abs, -3).result(timeout=20)
            raise kit.HarnessError("it was answered")
        except TimeoutError:
            return "the call was neither refused nor answered in 20 s"
        except tidegraph.SchedulerUnavailable:
            took = time.monotonic() - began
        del earlier
    return took > 6 and f"the refusal took {took:.1f} s"


if __name__ == "__main__":
    main(check)
