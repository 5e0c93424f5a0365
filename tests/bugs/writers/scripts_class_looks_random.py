"""A deterministic future fails after one death if it holds a script's subclass or dataclass.

Its bytes depend on whether its call was the first of its graph to bring the class to the executor.
Here it was not at first, and is when it is made again. ``--control`` keeps that earlier call.
"""

import dataclasses

import numpy as np
from kit import CONTROL
from kit.writers import Cluster, main

from tidegraph import TaskError, wait


class Field:
    def __init__(self, data):
        self.data = data


class Weighted(Field):
    pass


@dataclasses.dataclass
class Record:
    data: np.ndarray
    station_name: str = "Oslo"


def check(folder):
    wrong = []
    with Cluster(folder, 1) as cluster:
        for kind in (Weighted,) if CONTROL else (Weighted, Record):
            with cluster.client() as client:
                wait(futures := client.map(lambda x, kind=kind: kind(np.full(9000, x)), range(2)))
                if not CONTROL:
                    del futures[0]
                    client.submit(abs, 0).result()
                cluster.kill(cluster.workers[0])
                cluster.add_worker()
                try:
                    assert futures[-1].result().data[0] == 1
                except TaskError as error:
                    wrong.append(f"{kind.__name__}: {str(error).split(' ', 2)[2][:38]}")
    return "; ".join(wrong)


main(check)
