"""``wait`` returns at once for futures that are a dictionary's keys, or in a deque or a Series.

The script then reuses the calls' input file, and they read the next batch. The control has a list.
"""

import time
from collections import deque
from pathlib import Path

import pandas as pd
from kit import CONTROL, Background, main
from kit.core import Cluster

from tidegraph import Client, wait

HOLDERS = {
    "keys": lambda futures: dict.fromkeys(futures, "a label"),
    "deque": deque,
    "Series": pd.Series,
}


def read(path, gate):
    while not gate.exists():
        time.sleep(0.02)
    return path.read_text()


def check():
    wrong = []
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        client, path = Client(cluster.file), Path(cluster.shared, "input")
        for name, hold in ({"list": list} if CONTROL else HOLDERS).items():
            path.write_text("this batch")
            future = client.submit(read, path, gate := path.with_name(name))
            waiting = Background(wait, hold([future]))
            if waiting.wait(3) and waiting.error is None:  # a refusal would do
                path.write_text("the next batch")
            gate.mkdir()
            if future.result() != "this batch":
                wrong.append(name)
    return wrong and f"wait did not wait for {wrong}, so their calls read the next batch"


main(check)
