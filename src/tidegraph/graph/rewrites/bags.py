"""Group a bag. A piece is a pickled list of items."""

# mypy: allow-untyped-calls

import functools
import inspect
from collections.abc import Callable, Iterable
from typing import Any

from dask.base import tokenize
from dask.highlevelgraph import HighLevelGraph

from tidegraph.graph.exchange.pieces import Gathered, Pieces
from tidegraph.graph.rewrites import buffers
from tidegraph.graph.rewrites.key_tokens import token_of
from tidegraph.graph.rewrites.layer import Clonable, Exchanges, add_exchange
from tidegraph.graph.rewrites.stages import USUAL_BRANCH, Stages
from tidegraph.values import set_keys
from tidegraph.values.codec import decode

Digest = Callable[[Any], int]


def group_as_tasks(
    dasks: Callable[..., Any], bag: Any, grouper: Any, digest: Digest | None, max_branch: int | None
) -> Any:
    """As many partitions as Dask's stages end with, which decides the order of the groups."""
    partitions = Stages.of(bag.npartitions, max_branch or USUAL_BRANCH).reaches[-1]
    usual = inspect.signature(dasks).parameters["hash"].default
    theirs = grouper, digest or usual, max_branch or USUAL_BRANCH
    ours = grouper, partitions, digest or _usual_digest(), 1
    return _group(bag, "shuffle", dasks, theirs, ours)


def group_as_on_disk(
    dasks: Callable[..., Any], bag: Any, grouper: Any, partitions: int | None, block: int
) -> Any:
    partitions = partitions or bag.npartitions
    ours = grouper, partitions, _usual_digest(), block
    return _group(bag, "groupby-collect", dasks, (grouper, partitions, block), ours)


def _group(
    bag: Any, label: str, dasks: Callable[..., Any], theirs: tuple[Any, ...], ours: tuple[Any, ...]
) -> Any:
    """It has the name that ``dasks(bag, *theirs)`` would give. ``ours`` are for ``cut``."""
    token, (grouper, partitions, *_) = tokenize(bag, *theirs), ours
    name, shell = f"{label}-{token}", type(bag)({}, bag.name, bag.npartitions)
    inputs = (((bag.name, i), ours) for i in range(bag.npartitions))
    outputs = (((name, part), part, (grouper,)) for part in range(partitions))
    layer = Exchanges(bag.npartitions * partitions, lambda: dict(dasks(shell, *theirs).dask))
    add_exchange(layer, "shuffle", token, 0, cut, inputs, join, outputs)
    graph = HighLevelGraph.from_collections(name, Clonable(layer), dependencies=[bag])
    return type(bag)(graph, name, partitions)


def cut(items: Iterable[Any], grouper: Any, partitions: int, digest: Digest, block: int) -> Pieces:
    """Equal keys, like 1 and 1.0, may have two digests. Within a block they follow the first."""
    key_of = _key_function(grouper)
    pieces: dict[int, list[Any]] = {}
    known: dict[Any, int] = {}
    for number, item in enumerate(items):
        if number % block == 0:
            known.clear()
        key = key_of(item)
        if (part := known.get(key, -1)) < 0:
            part = known[key] = digest(key) % partitions
        pieces.setdefault(part, []).append(item)
    parts = sorted(pieces)
    return buffers.from_blobs(parts, [buffers.pickled(pieces[part]) for part in parts])


def join(gathered: Gathered, grouper: Any) -> list[tuple[Any, list[Any]]]:
    key_of = _key_function(grouper)
    groups: dict[Any, list[Any]] = {}
    for blob in buffers.blobs_of(gathered):
        for item in decode(blob):
            groups.setdefault(key_of(item), []).append(item)
    return list(groups.items())


def _usual_digest() -> Digest:
    return _digest if set_keys.HASHES_AS_EXECUTORS else _digest_settled


def _digest_settled(key: Any) -> int:
    return _digest(set_keys.settled(key))


def _digest(key: Any) -> int:
    return _digest_of_plain(key) if type(key) in (int, str) else int(token_of(key), 16)


@functools.lru_cache(2**16)
def _digest_of_plain(key: int | str) -> int:
    return int(tokenize(key), 16)


def _key_function(grouper: Any) -> Any:
    """A grouper may also be an index into each item, or a list of them."""
    if isinstance(grouper, list):
        return lambda item: tuple(item[index] for index in grouper)
    return grouper if callable(grouper) else lambda item: item[grouper]
