"""What a graph writes, in a form that the scheduler can compare and cannot read."""

from typing import Final

import msgspec

Box = list[tuple[int, int]]
"""The first and last cell along each axis. With no axes, it is the whole of its target."""

MOST_TARGETS: Final = 100_000
"""The most hashes in one ``Targets``."""


class Targets(msgspec.Struct, array_like=True):
    """Each is a hash of a real path or of a URL."""

    boxes: dict[int, Box]  # files, tables and arrays
    trees: set[int]  # folders, with all that is or will be below them
    above: set[int]  # every folder that holds any of those

    def __len__(self) -> int:
        return len(self.boxes) + len(self.trees) + len(self.above)

    def meets(self, other: "Targets") -> bool:
        if self.covers(other) or other.covers(self):
            return True
        both = self.boxes.keys() & other.boxes.keys()
        return any(meet(self.boxes[name], other.boxes[name]) for name in both)

    def covers(self, other: "Targets") -> bool:
        names = other.boxes.keys(), other.trees, other.above
        return not all(some.isdisjoint(self.trees) for some in names)


def meet(one: Box, other: Box) -> bool:
    return all(a[0] <= b[1] and b[0] <= a[1] for a, b in zip(one, other, strict=False))
