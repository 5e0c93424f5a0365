"""Name the functions that a graph calls, beside those of Dask and the libraries around it."""

import gc
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any, Final

import numpy as np

from tidegraph.graph.dask.scan import Scan

_COMMON: Final = frozenset(
    [
        "tidegraph",
        "dask",
        "xarray",
        "numpy",
        "pandas",
        "pyarrow",
        "zarr",
        "fsspec",
        "flox",
        "toolz",
        "cytoolz",
        "builtins",
        "_operator",
        "operator",
        "functools",
        "_functools",
        "_thread",
    ]
)
_MOST_KINDS: Final = 256
_MOST_PARTS: Final = 300  # of one task


def functions_of(scan: Scan) -> frozenset[str]:
    """By one task of each kind. A lambda is known by the names that it uses."""
    examples = np.full(scan.kind_count, -1)
    examples[scan.kinds] = np.arange(len(scan.kinds))
    nodes = [node for node in examples[1:].tolist() if node >= 0][:_MOST_KINDS]
    return frozenset(name for node in nodes for name in _called_by(scan.tasks[node]))


def _called_by(task: Any) -> set[str]:
    parts, names = [task], set[str]()
    for part in parts:  # which grows
        inner: Any = ()
        if type(part) in (FunctionType, BuiltinFunctionType):
            if (part.__module__ or "builtins").partition(".")[0] in _COMMON:
                inner = getattr(part, "__closure__", None) or ()
            elif part.__name__ == "<lambda>":
                names.add(" ".join(["lambda of", *part.__code__.co_names]))
            else:
                names.add(part.__name__)
        elif not issubclass(type(part), type | ModuleType | str):
            inner = gc.get_referents(part)
        useful = (x for x in inner[:_MOST_PARTS] if type(x) not in (str, int, bool, type(None)))
        parts += [*useful][: _MOST_PARTS - len(parts)]
    return names
