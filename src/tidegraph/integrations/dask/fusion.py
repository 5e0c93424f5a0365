"""Find which of the user's tasks failed, when Dask has fused it with others under a new key.

An executor reports a *trail*: the step that was running at each level of fusion, outermost first.
A chain's steps have their old keys. A blockwise step has only its layer's name, so its chunk is
worked out from how the layers index each other.
"""

import re
from collections.abc import Hashable, Iterable, Mapping
from typing import Any, Final

from tidegraph.graph.recipes.blobs import decode_names

Labels = tuple[Hashable, ...]  # one for each axis
Input = tuple[str, Labels, tuple[int, ...]]  # a layer, with its number of chunks on each axis

_AXES: Final = re.compile(r"(?<=[0-9a-f]{32})_.*")  # which Dask adds to a step's layer


class Fusion:
    """The index patterns of a graph's blockwise layers. It keeps none of their data alive."""

    def __init__(self, graphs: Iterable[Any] = ()) -> None:
        self._layers: dict[str, tuple[Labels, list[Input]]] = {}
        for graph in graphs:
            for name, layer in graph.layers.items():
                if hasattr(layer, "output_indices"):
                    self._layers[name] = layer.output_indices, _inputs(layer)

    def blame(self, key: Hashable, trail: bytes) -> Hashable:
        for step in decode_names(trail):
            if isinstance(step, str) and type(key) is tuple and key:
                layer = _AXES.sub("", step)
                key = self._chunk_read(layer, key) or layer
            else:
                key = step
        return key

    def _chunk_read(self, layer: str, reader: tuple[Any, ...]) -> tuple[Any, ...] | None:
        """The one chunk of a layer that this key is made from, if there is just one."""
        pending, seen = [reader], {reader}
        while pending:
            name, *index = pending.pop()
            if name == layer:
                continue
            labels, inputs = self._layers.get(name, ((), []))
            at = dict(zip(labels, index, strict=False))
            for source, axes, counts in inputs:
                pairs = zip(axes, counts, strict=False)
                chunk = (source, *[0 if count == 1 else at.get(axis) for axis, count in pairs])
                if None not in chunk and chunk not in seen:
                    seen.add(chunk)
                    pending.append(chunk)
        found = [key for key in seen if key[0] == layer]
        return found[0] if len(found) == 1 else None


def _inputs(layer: Any) -> list[Input]:
    counts: Mapping[str, tuple[int, ...]] = layer.numblocks
    return [
        (name, axes, counts[name])
        for name, axes in layer.indices
        if axes is not None and isinstance(name, str) and name in counts
    ]
