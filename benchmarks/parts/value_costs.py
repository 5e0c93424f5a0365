"""What it costs to encode, fingerprint and decode common values.

Run as ``python -m benchmarks.parts.value_costs``. Times are microseconds, the best of seven.
"""

import timeit
from collections.abc import Callable

import numpy as np
import pandas as pd

from tidegraph.values import decode, encode, fingerprint


def samples() -> dict[str, object]:
    grid = np.random.default_rng(0).normal(size=(2000, 2000))
    numbers = pd.DataFrame({"a": np.arange(100), "b": 1.0})
    return {
        "integer": 7,
        "short tuple": (1, 2.0, "x"),
        "nested list": [[1, 2], [3, [4]]],
        "100,000 floats": grid.ravel()[:100_000].tolist(),
        "small array": np.arange(10.0),
        "dict of two arrays": {"n": np.ones(3), "total": np.ones(3)},
        "8 MB array": grid[:500],
        "small view": grid[:10, :10],
        "2 MB view": grid[:500, :500],
        "2 MB view, narrow gaps": grid[:167, :1500],
        "numeric frame": numbers,
        "mixed frame": numbers.assign(c="text", d=pd.array(range(100), "Int64")),
        "series": numbers.a,
        "set of 10": set(range(10)),
        "set of 10,000": set(map(str, range(10_000))),
    }


def best(call: Callable[[], object]) -> float:
    count = max(1, int(0.02 / timeit.timeit(call, number=1)))
    return min(timeit.repeat(call, number=count, repeat=7)) / count * 1e6


def costs(value: object) -> tuple[float, float, float]:
    encoded = encode(value)
    blob = bytes(encoded) if isinstance(encoded, bytes) else bytearray(bytes(encoded))
    return (
        best(lambda: encode(value)),
        best(lambda: fingerprint(value, encoded)),
        best(lambda: decode(blob)),
    )


if __name__ == "__main__":
    print(f"{'':24}{'encode':>10}{'mark':>10}{'decode':>10}")
    for name, sample in samples().items():
        print(f"{name:24}" + "".join(f"{cost:10.2f}" for cost in costs(sample)))
