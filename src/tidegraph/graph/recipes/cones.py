"""Run a *cone*: several of a graph's tasks as one, with nothing stored between them.

Its *members* are ordinary recipes. They run in order over a list of values, which begins as the
inputs and to which each adds one. The last is the result. A cone that has several results ends with
a member that makes a tuple of them, and whoever reads that unpacks it.
"""

import marshal
import zlib
from collections.abc import Callable, Hashable
from typing import Any, NamedTuple

from tidegraph.graph.recipes.blobs import decode_names
from tidegraph.values.codec import recode

RunStep = Callable[[bytes, int, bytes, list[Any]], Any]


class Cone(NamedTuple):
    """The columns are of 32-bit integers. Those of a cone's repeated parts compress to nothing."""

    names: bytes  # the members' keys
    recipes: list[bytes]
    widths: bytes  # by input: how many values it stands for. Several come as a tuple
    counts: bytes  # by member: how many values it reads, negated if it must be given copies
    steps: bytes  # by read: how far back in the list the value is, negated at its last use


class Members:
    """An interpreter's place in the cone that it is running."""

    def __init__(self) -> None:
        self._names, self._number = b"", -1
        self.is_source = False  # the running member reads no value

    def key(self) -> Hashable:
        """That of the running member, which it had as a task. ``None`` outside a cone."""
        return decode_names(self._names)[self._number] if self._number >= 0 else None

    def run(
        self, packed: bytes, values: list[Any], run_step: RunStep, made: Callable[[Any], Any]
    ) -> Any:
        """``made`` gives the value that a promise stands for: see ``deferring``."""
        cone = Cone(*marshal.loads(zlib.decompress(packed)))
        widths, counts, steps = (memoryview(column).cast("i").tolist() for column in cone[2:])
        values[:] = [
            value
            for given, width in zip(values, widths, strict=True)
            for value in (given if width > 1 else [given])
        ]
        self._names, end = cone.names, 0
        try:
            for self._number, count in enumerate(counts):
                own = steps[end : (end := end + abs(count))]
                inputs = [values[-abs(step)] for step in own]
                for step in own:
                    if step < 0:
                        values[step] = None
                if count < 0:
                    inputs = recode(list(map(made, inputs)), _no_origin)
                self.is_source = not count
                recipe = cone.recipes[self._number]
                values.append(run_step(cone.names, self._number, recipe, inputs))
        finally:
            self._number, self.is_source = -1, False
        return values.pop()


def _no_origin(_array: Any, _number: int) -> None:
    """Only vectors are copied while others read them, and their products need none."""
