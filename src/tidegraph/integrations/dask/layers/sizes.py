"""Estimate the size of an array graph's values, from what its layers say of their arrays."""

import math
import re
from graphlib import TopologicalSorter
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tidegraph.graph.edges import Indexes, taken
from tidegraph.integrations.dask import adapter
from tidegraph.integrations.dask.scan import Scan

_COMBINES: Final = re.compile(r"-(partial|aggregate|reduce|cohort)")  # in Dask's and flox's names
_LARGEST: Final = 1 << 40


class Arrays(NamedTuple):
    """By node."""

    is_chunk: NDArray[np.bool_]  # and not, say, a ``delayed`` call
    is_odd: NDArray[np.bool_]  # of Python objects or of another library, whose code may be anyone's
    behind: Indexes  # the bytes in the largest chunk that it is made from, or in itself


def estimate_sizes(scan: Scan, expression: Any) -> Indexes:
    """The bytes in each node's value, or 0 where that is not known."""
    (graph,) = map(adapter.layered_graph, adapter.layered_parts(expression) or ())
    declared = {name: chunk_bytes(layer) for name, layer in graph.layers.items()}
    sizes = dict(declared)
    for name in filter(_COMBINES.search, map(str, declared)):
        for read in graph.dependencies.get(name, ()):
            if not _COMBINES.search(str(read)):  # a first step claims the chunks of its input
                sizes[read] = declared[name]
    found: Indexes = np.array([sizes.get(name, 0) for name in _names(scan)])[scan.kinds]
    literals = list(scan.literals)
    found[literals] = [
        _literal_bytes(value) for value in taken(scan.tasks, np.array(literals, int))
    ]
    return found


def describe_arrays(scan: Scan, expression: Any) -> Arrays:
    (graph,) = map(adapter.layered_graph, adapter.layered_parts(expression) or ())
    behind: dict[Any, int] = {}
    for name in TopologicalSorter(graph.dependencies).static_order():
        own = chunk_bytes(graph.layers[name]) if name in graph.layers else 0
        behind[name] = max([own, *map(behind.__getitem__, graph.dependencies.get(name, ()))])
    odd, names = {name for name, layer in graph.layers.items() if _is_odd(layer)}, _names(scan)
    by_kind = [(name is not None, name in odd, behind.get(name, 0)) for name in names]
    return Arrays(*(np.array(column)[scan.kinds] for column in zip(*by_kind, strict=True)))


def _names(scan: Scan) -> list[Any]:
    """By kind: the array whose chunks those nodes are, or ``None``."""
    examples = np.zeros(scan.kind_count, np.int64)
    examples[scan.kinds] = np.arange(len(scan.kinds))
    keys = [scan.keys[node] for node in examples.tolist()[1:]]
    return [None, *(key[0] if type(key) is tuple and key else None for key in keys)]


def _is_odd(layer: Any) -> bool:
    said = layer.collection_annotations or {}
    is_numpys = str(said.get("chunk_type", "numpy.")).startswith("numpy.")
    return not is_numpys or bool(getattr(said.get("dtype"), "hasobject", False))


def chunk_bytes(layer: Any) -> int:
    said = layer.collection_annotations or {}
    size = math.prod(said.get("chunksize", ())) * getattr(said.get("dtype"), "itemsize", 0)
    return int(size) if size < _LARGEST else 0  # which NaN is not


def _literal_bytes(value: Any) -> int:
    """A tuple is the index of a ``take``, which counts for next to nothing."""
    return value.nbytes if type(value) is np.ndarray else int(type(value) is tuple)
