"""What ``dask-array``'s expressions cost the client, beside Dask's own arrays.

    pip install dask-array
    python -m benchmarks.parts.expressions

The program is a product of two anomalies, reduced. Figures are the client's processor seconds.
"""

# mypy: allow-untyped-calls

import importlib
import time
from typing import Any

import numpy as np

from benchmarks.support.trials import require_right
from tidegraph import Client, LocalCluster

_CHUNKS = 10_000
_REPEATS = 3


def _covariance(arrays: Any, x: Any) -> Any:
    u, v = arrays.sin(x), arrays.sin(x + 1)
    return ((u - u.mean()) * (v - v.mean())).mean()


def main() -> None:
    with LocalCluster(2) as cluster, Client(cluster, progress=False):
        for name in ("dask.array", "dask_array"):
            arrays = importlib.import_module(name)
            for first in range(_REPEATS):
                ends = float(first), first + 16.0 * _CHUNKS
                start = time.process_time()
                collection = _covariance(arrays, arrays.arange(*ends, chunks=16))
                built = time.process_time()
                answer = collection.compute()
                computing = time.process_time() - built
                require_right(np.isclose(answer, _covariance(np, np.arange(*ends))))
                print(f"{name}: building {built - start:.2f}, compute() {computing:.2f}")


if __name__ == "__main__":
    main()
