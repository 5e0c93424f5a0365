"""A user who has had no slot for 10 s is not given one, and waits well over a minute.

Two slots, and eight users of equal weight with plenty of short tasks. Ada runs a 10 s task, and so
is in debt. Her next task, of 20 s, goes out of turn and spends the cluster's budget for relief,
which refills at 0.2 s a second. Her third task, ``abs(-1)``, then waits for about 100 s.

Control: her first two tasks are short.
"""

import time

from kit import CONTROL, PROMISE, Background, main, say
from kit.liveness import Cluster


def scenario():
    def work(i):
        time.sleep(0.05)
        return i

    def nap(seconds):
        time.sleep(seconds)
        return seconds

    with Cluster() as cluster:
        cluster.worker("--count", 2, memory="2GB")
        cluster.await_workers(2)
        graph = {("work", i): (work, i) for i in range(3000)}
        rivals = [cluster.client(f"user{n}").submit(graph, list(graph)) for n in range(8)]
        time.sleep(3)
        ada = cluster.client("ada")
        for seconds in (0.1, 0.1) if CONTROL else (10, 20):
            call = Background(ada.submit(nap, seconds).result)
            call.wait(PROMISE + 30)
            say("nap", call)
        call = Background(ada.submit(abs, -1).result)
        call.wait(PROMISE + 15)
        say(call, len(rivals), "rivals")
        if call.value != 1 or call.seconds > PROMISE:
            return f"abs(-1): {call}"


main(scenario)
