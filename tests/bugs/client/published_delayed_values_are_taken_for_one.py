"""Two nights' datasets give one value for both, if they are ``Delayed`` on persisted data.

Each is right when computed alone. In the control they are persisted again, and then published.
"""

import sys

import dask
import dask.array as da
import numpy as np
from kit import CONTROL, HarnessError, main, program
from kit.core import Cluster

from tidegraph import Client


def nightly(file, path, day):
    with Client(file) as client:
        loaded = dask.delayed(np.load, pure=True)(path)
        chunk = da.from_delayed(loaded, (1000,), int).persist().to_delayed()[0]
        for kind, value in {"chunk": chunk, "item": loaded.persist()[0]}.items():
            client.publish_dataset(value.persist() if CONTROL else value, name=f"{day} {kind}")


def check():
    days, wrong = {"monday": 1, "tuesday": 2}, []
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        path = f"{cluster.shared}/latest.npy"
        for day, value in days.items():
            np.save(path, np.full(1000, value))
            if (
                program(__file__, "nightly", cluster.file, path, day, *sys.argv[1:], seconds=90)[0]
                != 0
            ):
                raise HarnessError("the nightly script failed")
        with Client(cluster.file) as client:
            for kind in ("chunk", "item"):
                both = [client.get_dataset(f"{day} {kind}") for day in days]
                alone = [int(np.max(x.compute())) for x in both]
                together = [int(np.max(x)) for x in dask.compute(*both)]
                if not alone == together == [1, 2]:
                    wrong.append(f"{kind}: {alone} alone, and {together} together")
    return "; ".join(wrong)


if sys.argv[1:2] == ["nightly"]:
    nightly(*sys.argv[2:5])
else:
    main(check)
