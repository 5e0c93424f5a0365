"""Find the cones that would need more memory, or more of the network, than their members did."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tidegraph.graph.edges import Edges, Indexes
from tidegraph.graph.order.streaming import Mask

Amounts = NDArray[np.float64]

_HUB_READERS: Final = 256  # a value with so many is soon at hand on every worker
_TRIFLE: Final = 256 << 10  # bytes that are not worth a task to keep off the network
_LEEWAY: Final = 1.25  # since sizes are estimates
_WASTE: Final = 2.5  # bytes that may be fetched in a tuple, for each that is used
_GROWTH: Final = 1.5  # in a task's memory, where its slot has room
_CUTS_OF_CUTS: Final = 2
_FAR: Final = 3  # in cones' worth of data
_TOLERATED: Final = 1 / 32  # of the bytes that are read, as at an array's ends


class Traits(NamedTuple):
    """By task."""

    kinds: Indexes
    sizes: Amounts  # the bytes in its value. That of a cut may be 0, for not known
    loaded: Amounts  # the bytes of data that it brings into the graph
    is_load: Mask  # it does so with code that may be slow, or fail now and then
    is_cut: Mask  # it only takes a part of its one input
    is_end: Mask  # it may be only the last member of a cone
    is_alone: Mask  # it may be a member of none


class Limits(NamedTuple):
    fewest: int  # cones of a kind, or their members had better run side by side
    fewest_narrow: int  # likewise, of those that are a few quick steps on one chunk
    loads: int  # in a cone
    work: float  # the bytes of small chunks that a cone may work through
    room: float  # the bytes that it may hold, if no member held as much


class Marks(NamedTuple):
    """By task: what it may not be part of."""

    stays: Mask  # it does not join its reader
    is_single: Mask  # its value is in no tuple
    is_barred: Mask  # it shares a task with no other, and reads no tuple


def most_of(owners: Indexes, amounts: Amounts, count: int) -> Amounts:
    most = np.zeros(count)
    np.maximum.at(most, owners, amounts)
    return most


def objections(
    edges: Edges, traits: Traits, task: Indexes, at: Indexes, limits: Limits
) -> Marks | None:
    """``task`` has the new task of each former one, and ``at`` the former place of each new one."""
    outer = edges.keeping(task[edges.readers()] != task[edges.inputs])
    pairs = np.unique(task[outer.readers()] << 32 | outer.inputs)
    given = Edges.from_counts(np.bincount(pairs >> 32, minlength=len(at)), pairs & 0xFFFFFFFF)
    is_result = edges.leave(task)

    is_large = _hold_too_much(edges, traits, task, given, is_result, limits)
    is_spread, is_wasteful = _fetch_too_much(edges, traits, task, given, is_result)
    is_held, is_late = _held_up(edges, traits, task, at, given, limits)
    read = np.bincount(given.readers(), traits.sizes[given.inputs], len(at))
    is_tolerable = read[is_spread | is_wasteful].sum() <= _TOLERATED * read.sum()
    if is_tolerable and not (is_large.any() or is_held.any()):
        return None
    is_single = is_held | is_late
    is_single[given.inputs[is_wasteful[given.readers()]]] = True
    is_barred = is_large | is_spread
    stays = (is_late | (_slivers(outer, traits, task) & is_barred[task])) & ~is_result
    is_barred[task[stays]] = False  # they may fit without those
    return Marks(stays, is_single & (is_result | stays), is_barred[task] & is_result)


def _hold_too_much(
    edges: Edges, traits: Traits, task: Indexes, given: Edges, is_result: Mask, limits: Limits
) -> Mask:
    count, members, sizes = len(given), np.bincount(task), traits.sizes
    read = np.bincount(edges.readers(), sizes[edges.inputs], len(task))
    need = most_of(task, sizes + read, count)
    order, ends = task.argsort(kind="stable"), members.cumsum()
    places = np.empty_like(order)
    places[order] = np.arange(len(order))
    last_uses = np.zeros_like(places)
    np.maximum.at(last_uses, edges.inputs, places[edges.readers()])
    cuts = (traits.is_cut & ~is_result).nonzero()[0]
    for _ in range(_CUTS_OF_CUTS):  # a view keeps all of its array
        np.maximum.at(last_uses, edges.inputs[edges.bounds[cuts]], last_uses[cuts])
    last_uses[is_result] = ends[task[is_result]] - 1
    made = np.where(traits.is_cut & (2 * sizes > read), 0, sizes)  # so large a part is a view
    freed = np.bincount(last_uses + 1, made, len(task) + 1)[:-1]
    peaks = np.maximum.reduceat((made[order] - freed).cumsum(), ends - members)
    peaks += np.bincount(given.readers(), sizes[given.inputs], count)
    allowed = np.maximum(need, (_GROWTH * need).clip(2 * limits.work, limits.room))
    return np.asarray((peaks > allowed) & (members > 1))


def _fetch_too_much(
    edges: Edges, traits: Traits, task: Indexes, given: Edges, is_result: Mask
) -> tuple[Mask, Mask]:
    """The tasks whose members' inputs are too spread out, and those that get too much with them.

    A task runs beside its largest input, and the others may be anywhere. Except that neighbouring
    loads are mostly dealt to one worker, so a cone that makes most of its own may read a few more.
    """
    count, sizes = len(given), traits.sizes * (edges.fan_out() < _HUB_READERS)
    before = _but_the_largest(edges.readers(), sizes[edges.inputs], len(task))
    readers, read = given.readers(), sizes[given.inputs]
    values, value = np.unique(readers << 32 | task[given.inputs], return_inverse=True)
    used = _but_the_largest(values >> 32, np.bincount(value, read), count)
    wholes = np.bincount(task, sizes * is_result)[values & 0xFFFFFFFF]
    loads = np.bincount(readers, read * traits.is_load[given.inputs], count)
    spare = _TRIFLE + np.minimum(loads, 2 * np.bincount(task, traits.loaded))
    is_spread = used > spare + _LEEWAY * most_of(task, before, count)
    return is_spread, _but_the_largest(values >> 32, wholes, count) > _TRIFLE + _WASTE * used


def _but_the_largest(owners: Indexes, amounts: Amounts, count: int) -> Amounts:
    return np.bincount(owners, amounts, count) - most_of(owners, amounts, count)


def _held_up(
    edges: Edges, traits: Traits, task: Indexes, at: Indexes, given: Edges, limits: Limits
) -> tuple[Mask, Mask]:
    """The values that would be freed much later, and those of their readers that are the cause.

    A chunk's sum may be divided by the sum of all. As one task with that division, it would hold
    every chunk until the last was loaded.
    """
    clock = np.where(traits.is_alone, traits.sizes, traits.loaded).cumsum()
    far = _FAR * max(limits.work, traits.loaded.max())
    freed = most_of(task[given.inputs], clock[at[given.readers()]], len(at))[task]
    is_held = freed - most_of(edges.inputs, clock[edges.readers()], len(task)) > far
    is_held &= np.bincount(given.inputs, minlength=len(task)) > 0
    if traits.sizes[is_held].sum() <= far:
        is_held[:] = False
    reads_held = edges.keeping(is_held[edges.inputs]).counts > 0
    return is_held, reads_held & (clock[at[task]] - clock > far)


def _slivers(outer: Edges, traits: Traits, task: Indexes) -> Mask:
    """The members that cut a part from an input which no other member of their task needs."""
    readers = outer.readers()
    pairs, is_cut = task[readers] << 32 | outer.inputs, traits.is_cut[readers]
    slivers = np.zeros(len(task), bool)
    slivers[readers[is_cut][~np.isin(pairs[is_cut], pairs[~is_cut])]] = True
    return slivers
