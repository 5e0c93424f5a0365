"""The room in the *refuge*, a limited part of the scheduler's own disk. See ``stranding``.

Half of it is left for values that cannot be made again. When it is short, packs go that nobody
would miss. For the last copy of an irreplaceable value, so does any pack that is not another's.
"""

from collections import Counter, defaultdict
from collections.abc import Callable
from typing import Final

import numpy as np

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import Ints, Mask, view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.tasks import DONE
from tidegraph.core.scheduler.safety import commands
from tidegraph.protocol.names import AT_MOST_ONCE, NO_WORKER

_REWRITTEN_SHARE: Final = 1 / 16  # of its room, by which that may be passed until old packs go


def packs_in_need(g: Graph) -> set[int]:
    """Those with a value that is wanted for more than a cut's sake."""
    return _packs_of(g, _is_needed(g))


def admit(
    s: Cluster, g: Graph, tasks: list[int], *, is_last_copy: bool, is_certain: bool
) -> list[int]:
    """As many of these irreplaceable values as fit. Those that only may be so give way."""
    fitting = _admit(s, g, tasks, s.settings.refuge)
    if len(fitting) < len(tasks) and is_last_copy and not s.pool.has_evicted:
        s.pool.has_evicted = True
        _evict(s, min([g.size[task] for task in set(tasks).difference(fitting)]), is_certain)
        _rewrite_emptiest(s)
        return _fitting(s, g, tasks, s.settings.refuge)
    return fitting


def admit_spare(s: Cluster, g: Graph, tasks: list[int]) -> list[int]:
    """The same for values that could do without."""
    return _admit(s, g, tasks, s.settings.refuge - s.settings.refuge // 2)


def _admit(s: Cluster, g: Graph, tasks: list[int], limit: int) -> list[int]:
    if len(fitting := _fitting(s, g, tasks, limit)) == len(tasks) or s.pool.has_purged:
        return fitting
    s.pool.has_purged = True
    for x, packs in _dispensable(s, lambda x: _is_needed(x) & (_sound_copies(s, x) < 2)).items():
        commands.delete_packs(s, x, x.copies.packs - packs)
    return _fitting(s, g, tasks, limit)


def _fitting(s: Cluster, g: Graph, tasks: list[int], limit: int) -> list[int]:
    room, fitting = limit - s.sheltered_bytes, []
    for task in sorted(tasks, key=g.size.__getitem__):
        if (room := room - g.size[task]) < 0:
            break
        fitting.append(task)
    return fitting


def _evict(s: Cluster, size: int, is_certain: bool) -> None:
    """Unless even that would leave no room for a value of this size."""

    def is_vital(g: Graph) -> Mask:
        is_precious = np.full(len(g.state), bool(g.any_flags & AT_MOST_ONCE) and not is_certain)
        is_precious[commands.irreplaceable(g)] = True
        is_precious &= _is_needed(g) & (_sound_copies(s, g) == 0)
        return is_precious

    found = _dispensable(s, is_vital)
    freed = sum([g.copies.sheltered[pack] for g, packs in found.items() for pack in packs])
    for g, packs in found.items() if s.sheltered_bytes - freed + size <= s.settings.refuge else ():
        commands.delete_packs(s, g, g.copies.packs - packs)


def _dispensable(s: Cluster, is_wanted: Callable[[Graph], Mask]) -> dict[Graph, set[int]]:
    return {
        g: packs
        for g in s.graphs.values()
        if g.copies.sheltered and g.failure is None
        if (packs := g.copies.sheltered.keys() - _packs_of(g, is_wanted(g)) - g.busy_packs())
    }


def _rewrite_emptiest(s: Cluster) -> None:
    """A pack keeps its room for its last value. So save again what is left of those half dead."""
    room = (1 + _REWRITTEN_SHARE) * s.settings.refuge - s.sheltered_bytes
    for g in s.graphs.values():
        if not g.copies.sheltered or g.failure is not None or g.copies.saving:
            continue
        left: defaultdict[int, list[int]] = defaultdict(list)
        for task in (_is_needed(g) & (view(g.copies.saved) != 0)).nonzero()[0].tolist():
            left[g.copies.saved[task]].append(task)
        sizes = Counter({pack: sum([g.size[x] for x in own]) for pack, own in left.items()})
        for pack, size in reversed(sizes.most_common()):
            is_held = all(g.state[x] == DONE and g.holder[x] for x in left[pack])
            if is_held and size <= min(room, g.copies.sheltered.get(pack, -1) // 2):
                room -= size
                for holder in sorted({g.holder[x] for x in left[pack]} & s.workers.keys()):
                    own = [x for x in left[pack] if g.holder[x] == holder]
                    commands.save_in_packs(s, g, s.workers[holder], own, sheltered=True)


def _is_needed(g: Graph) -> Mask:
    is_needed: Mask = view(g.needed) > view(g.copies.kept)
    return is_needed


def _packs_of(g: Graph, tasks: Mask) -> set[int]:
    return set(np.unique(view(g.copies.saved)[tasks]).tolist())


def _sound_copies(s: Cluster, g: Graph) -> Ints:
    """Of each value."""
    holders = np.where(view(g.state) == DONE, view(g.holder), NO_WORKER)
    places = holders, *map(view, g.copies.backups)
    counts: Ints = np.sum([commands.are_sound(s, workers) for workers in places], axis=0)
    return counts
