"""From its second batch on, joblib's large argument is no longer the object that the call's other
arguments hold, and shares no memory with its views. Leaving one member out then leaves none out.

In the control the arrays are under 1 MiB.
"""

import joblib
import numpy as np
from kit import CONTROL, main
from kit.core import Cluster

from tidegraph import Client

SIZE = 1000 if CONTROL else 200_000


def others(member, members, weight):
    return weight * sum(float(x[0]) for x in members if x is not member)


class Ensemble:
    def __init__(self, members):
        self.members = members

    def others(self, member, weight):
        return others(member, self.members, weight)


def overlap(whole, part):
    return bool(np.shares_memory(whole, part))


def check():
    members = [np.full(SIZE, float(i)) for i in range(1, 4)]
    ensemble, pairs = Ensemble(members), [(x, weight) for weight in (1, 2, 3) for x in members]
    cases = {
        "in a list": [(others, (x, members, weight), {}) for x, weight in pairs],
        "in the method's object": [(ensemble.others, pair, {}) for pair in pairs],
        "beside its view": [(overlap, (x, x[1:]), {}) for x, _ in pairs],
    }
    wrong = []
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        with Client(cluster.file):
            for name, calls in cases.items():
                serial = joblib.Parallel(n_jobs=1)(calls)
                if (got := joblib.Parallel(n_jobs=2, backend="tidegraph")(calls)) != serial:
                    wrong.append(f"{name}: {got}, and serially {serial}")
    return "; ".join(wrong)


main(check)
