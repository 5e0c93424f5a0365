"""Graphs for the virtual cluster.

A value is pseudo-random bytes that depend on every byte of its recipe, blob and inputs. So a
byte that is lost, moved or taken from another run changes the answer.
"""

import random
from array import array
from typing import NamedTuple

import msgspec
from xxhash import xxh3_128_digest

from tidegraph.client.upload import Parcel, blob_parcels
from tidegraph.protocol import wire
from tidegraph.protocol.jobs import Structure
from tidegraph.protocol.names import OUTPUT
from tidegraph.values.segments import LARGE

NONE = b"none"
BLOB = 1


class Recipe(NamedTuple):
    graph: int
    task: int
    size: int  # 0 for None
    seconds: float
    manner: str  # "", "blob", "random" or "raise"
    padding: bytes


def value_of(recipe, inputs, blob, draw):
    if not recipe.size:
        return NONE
    digest = xxh3_128_digest(msgspec.msgpack.encode([recipe, inputs, blob, draw]))
    return digest + random.Random(digest).randbytes(recipe.size)


class Program:
    def __init__(self, rng, graph, shape=None):
        """A shape is a number of tasks, and the sizes that their values may have."""
        self.graph = graph
        count, sizes = shape or rng.choice(
            [
                (rng.randint(1, 8), [0, 1, 5000, LARGE - 16, wire.PIECE_BYTES - 16, 2_500_000]),
                (rng.randint(10, 40), [0, 1, 3000, 20_000, 200_000]),
                (rng.randint(50, 200), [0, 1, 1, 3000, 5000]),
            ]
        )
        seconds = rng.choice([0, 0.002, 8 / count, 30 / count])
        manners = [""] * 12 + rng.sample(["blob", "random", ""], 2)
        padding = rng.choice([0, 10, 2000])
        self.preamble = rng.randbytes(8)
        self.blob = rng.randbytes(rng.choice([0, 100, 300_000, 300_000, 3_200_000]))
        self.recipes = [
            Recipe(
                graph,
                task,
                rng.choice(sizes),
                seconds * rng.random(),
                rng.choice(manners),
                rng.randbytes(rng.randint(0, padding)),
            )
            for task in range(count)
        ]
        self.failing = rng.randrange(count) if rng.random() < 0.1 else None
        if self.failing is not None:
            self.recipes[self.failing] = self.recipes[self.failing]._replace(manner="raise", size=9)
        self.inputs = [
            rng.sample(range(t), min(t, rng.choice([0, 0, 1, 2, 4]))) for t in range(count)
        ]
        read = {source for inputs in self.inputs for source in inputs}
        self.outputs = [t for t in range(count) if t not in read or rng.random() < 0.1]

    def parcels(self, rng):
        count = len(self.recipes)
        yield Parcel(wire.Preamble(self.graph, self.preamble), 8)
        structure = Structure(
            self.graph,
            array("i", map(len, self.inputs)).tobytes(),
            bytes(2 * count),
            bytes(OUTPUT * (task in self.outputs) for task in range(count)),
            array("i", [source for inputs in self.inputs for source in inputs]).tobytes(),
        )
        yield Parcel(structure, count)
        if any(recipe.manner == "blob" for recipe in self.recipes):
            yield from blob_parcels(self.graph, BLOB, self.blob)
        step = rng.randint(1 + count // 8, count)
        for first in range(0, count, step):
            recipes = list(map(msgspec.msgpack.encode, self.recipes[first : first + step]))
            lengths, data = array("I", map(len, recipes)).tobytes(), b"".join(recipes)
            yield Parcel(wire.RecipeChunk(self.graph, len(recipes), lengths, data), len(data))

    def serial(self, draws):
        """The outputs of a run in which each random task drew what ``draws`` says."""
        values = []
        for recipe, sources in zip(self.recipes, self.inputs, strict=True):
            blob = self.blob if recipe.manner == "blob" else b""
            inputs = [self.preamble, *(values[source] for source in sources)]
            values.append(value_of(recipe, inputs, blob, draws.get(recipe.task, 0)))
        return [None if values[task] == NONE else values[task] for task in self.outputs]
