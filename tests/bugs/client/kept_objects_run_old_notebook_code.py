"""Persisted and scattered objects of a class of the notebook run its old helpers and constants.

A cell that defines a helper is edited and run again. Serially, every object then uses the new one.
Here kept objects use the old one, unless another call has brought the class to their process, so
one map gives a mixture. With --control the cell is edited before the objects are made.
"""

from kit import CONTROL, main_with_exit_hooks

import time

import dask

from tidegraph import Client

GAIN = 2


class Station:
    def __init__(self, reading):
        self.reading = reading

    def height(self):
        time.sleep(0.05)
        return GAIN * self.reading


def check():
    global GAIN
    problems = []
    with Client(n_workers=2, dashboard_address=None) as client:
        if CONTROL:
            GAIN = 100
        kept = dask.persist(*[dask.delayed(Station, name=f"make{i}")(1) for i in range(4)])
        scattered = client.scatter(Station(1))
        scattered.result(60)
        GAIN = 100  # the cell is run again
        if (serial := Station(1).height()) != 100:
            raise RuntimeError("the serial answer is not as expected")
        rows = [scattered] * 4 + [Station(1)] + [scattered] * 8
        found = {
            "persisted": dask.compute(*[station.height() for station in kept]),
            "scattered": client.gather(client.map(lambda s: s.height(), [scattered] * 4)),
            "one map": client.gather(client.map(lambda s: s.height(), rows)),
        }
        for name, got in found.items():
            if set(got) != {serial}:
                problems.append(f"{name}: {got}, serially all {serial}")
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
