"""Estimate the size of an array graph's values, from what its layers say of their arrays."""

import math
import re
from typing import Any, Final

import numpy as np

from tidegraph.graph.edges import Indexes, taken
from tidegraph.integrations.dask import adapter
from tidegraph.integrations.dask.scan import Scan

_COMBINES: Final = re.compile(r"-(partial|aggregate|reduce|cohort)")  # in Dask's and flox's names
_LARGEST: Final = 1 << 40


def estimate_sizes(scan: Scan, expression: Any) -> Indexes:
    """The bytes in each node's value, or 0 where that is not known."""
    (graph,) = map(adapter.layered_graph, adapter.layered_parts(expression) or ())
    declared = {name: _chunk_bytes(layer) for name, layer in graph.layers.items()}
    sizes = dict(declared)
    for name in filter(_COMBINES.search, map(str, declared)):
        for read in graph.dependencies.get(name, ()):
            if not _COMBINES.search(str(read)):  # a first step claims the chunks of its input
                sizes[read] = declared[name]
    examples = np.zeros(scan.kind_count, np.int64)
    examples[scan.kinds] = np.arange(len(scan.kinds))
    keys = [scan.keys[node] for node in examples.tolist()[1:]]
    by_kind = [0, *(sizes.get(key[0], 0) if type(key) is tuple and key else 0 for key in keys)]
    found: Indexes = np.array(by_kind)[scan.kinds]
    literals = list(scan.literals)
    found[literals] = [
        _literal_bytes(value) for value in taken(scan.tasks, np.array(literals, int))
    ]
    return found


def _chunk_bytes(layer: Any) -> int:
    said = layer.collection_annotations or {}
    size = math.prod(said.get("chunksize", ())) * getattr(said.get("dtype"), "itemsize", 0)
    return int(size) if size < _LARGEST else 0  # which NaN is not


def _literal_bytes(value: Any) -> int:
    """A tuple is the index of a ``take``, which counts for next to nothing."""
    return value.nbytes if type(value) is np.ndarray else int(type(value) is tuple)
