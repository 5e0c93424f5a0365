"""Once a class that names a large global has been used, each submit(f, future) takes most of a second.

The later calls have nothing to do with that class. With --control it is never used.
"""

import sys

from kit import CONTROL, main_with_exit_hooks

import time

from tidegraph import Client

STATIONS = {f"st{i}": (i, i / 2) for i in range(300_000)}


class Locator:
    def where(self, name):
        return STATIONS[name]


def check():
    with Client(n_workers=1, dashboard_address=None) as client:
        if not CONTROL:
            client.submit(lambda: Locator().where("st7")).result()  # nothing of it is kept
        data = client.scatter(-1)
        began = time.monotonic()
        client.gather([client.submit(abs, data) for _ in range(20)])
        took = time.monotonic() - began
    print(f"20 calls of abs took {took:.2f} s")
    return ["they should take milliseconds"] if took > 3 else []


if __name__ == "__main__":
    main_with_exit_hooks(check)
