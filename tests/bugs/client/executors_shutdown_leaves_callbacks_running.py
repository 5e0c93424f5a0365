"""An executor's ``with`` block ends before its futures' callbacks have, so results are missing.

The standard library's pools wait for them. The control uses one of those.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from kit import CONTROL, main
from kit.core import Cluster

from tidegraph import Client


def square(number, gate):
    while not gate.exists():
        threading.Event().wait(0.02)
    return number**2


def check():
    squares, has_added_up = [], threading.Event()

    def collect(future):
        has_added_up.wait(2)  # as long as saving it might take
        squares.append(future.result())

    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        client, gate = Client(cluster.file), cluster.root / "shared" / "go"
        with ThreadPoolExecutor() if CONTROL else client.get_executor() as executor:
            for number in range(8):
                executor.submit(square, number, gate).add_done_callback(collect)
            gate.mkdir()
        total = sum(squares)
        has_added_up.set()
        return total != 140 and f"the sum after the block is {total}, and not 140"


main(check)
