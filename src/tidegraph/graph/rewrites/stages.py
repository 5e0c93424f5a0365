"""The route that Dask's task shuffles give to a row, which some of their answers depend on.

Partitions are numbered in base ``branch``. Stage s moves each row to the partition whose number
is the same but for digit s, which becomes that of the row's target.
"""

import math
from typing import Any, Final, NamedTuple

import numpy as np

USUAL_BRANCH: Final = 32


class Stages(NamedTuple):
    inputs: int
    branch: int
    depth: int  # how many stages there are

    @classmethod
    def of(cls, inputs: int, max_branch: int) -> "Stages":
        depth = max(1, math.ceil(math.log(inputs) / math.log(max_branch)))
        return cls(inputs, math.ceil(inputs ** (1 / depth)), depth)

    @property
    def reaches(self) -> list[int]:
        """After each stage, a partition has rows of this many consecutive inputs."""
        return [self.branch ** (stage + 1) for stage in range(self.depth)]

    def together(self, targets: Any, part: int) -> Any:
        """Through how many stages rows with these targets keep to the route to ``part``."""
        gaps = np.asarray(targets, np.int64) % self.inputs - part % self.inputs
        return sum(gaps % reach == 0 for reach in self.reaches)
