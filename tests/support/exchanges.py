"""A hand-written exchange in which every piece differs, and whose merges notice any mistake."""

import zlib
from dataclasses import dataclass

import numpy as np

from tidegraph.graph.exchange.pieces import Gathered, Pieces, barrier, take


def cut(seed: int, sizes) -> Pieces:
    """Part j has ``sizes[j]`` bytes, or no piece at all if that is negative."""
    sizes = np.asarray(sizes)
    parts = (sizes >= 0).nonzero()[0]
    bounds = np.append(0, sizes[parts].cumsum())
    data = np.frombuffer(np.random.default_rng(seed).bytes(bounds[-1]), np.uint8)
    return Pieces(parts, bounds, data)


def digest(got: Gathered) -> tuple[list[int], list[int]]:
    pieces = [got.data[start:end] for start, end in zip(got.starts, got.ends, strict=True)]
    return got.splits.tolist(), [zlib.crc32(piece) for piece in pieces]


@dataclass
class Exchange:
    sizes: list  # for each split, as for ``cut``

    def __post_init__(self) -> None:
        splits = {("split", i): (cut, i, np.array(row)) for i, row in enumerate(self.sizes)}
        self.outputs = [("merge", j) for j in range(len(self.sizes[0]))]
        self.graph = splits | {"barrier": (barrier, list(splits))}
        self.graph |= {key: (digest, (take, "barrier", key[1])) for key in self.outputs}

    def expected(self) -> tuple:
        splits = [cut(i, row) for i, row in enumerate(self.sizes)]
        return tuple(digest(take(splits, part)) for _, part in self.outputs)
