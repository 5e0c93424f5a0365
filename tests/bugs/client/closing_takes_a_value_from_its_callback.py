"""Closing waits for fired calls, but frees their large values before their callbacks read them.

So those results are never saved. In the control they are small, and so are in the client already.
"""

import threading

from kit import CONTROL, main, until
from kit.core import Cluster

from tidegraph import Client, fire_and_forget

SIZE = 10 if CONTROL else 100_000


def check():
    outcomes, closed = [], threading.Event()

    def save(future):
        try:
            outcomes.append(len(future.result()))
        except Exception as error:
            outcomes.append(repr(error))
        closed.wait(2)  # as long as saving it might take

    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        with Client(cluster.file) as client:
            futures = client.map(bytes, [SIZE] * 4)
            for future in futures:
                future.add_done_callback(save)
            fire_and_forget(futures)
        closed.set()
        until(lambda: len(outcomes) == 4, 60, "the callbacks")
        return outcomes != [SIZE] * 4 and f"the callbacks got {outcomes}"


main(check)
