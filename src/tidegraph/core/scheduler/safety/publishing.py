"""Datasets: names under which persisted outputs outlive their client, and may be lent to others.

A dataset is a tiny detached job, which carries the pickled collection. It *claims* the outputs, as
an importer does, but for as long as it lives. So they stay their owner's, are remade if lost, and
are saved as any detached job's sources are. It takes its name as it is announced, which is synced,
and gives it up by being closed. If it fails after that, its record says that the dataset is lost.
"""

from collections.abc import Callable, Iterable
from itertools import takewhile
from typing import Final

from msgspec.structs import replace

from tidegraph.core.scheduler.model.cluster import Cluster, Dataset
from tidegraph.core.scheduler.model.columns import Ints, ints, view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.tasks import DONE
from tidegraph.core.scheduler.safety import imports
from tidegraph.core.scheduler.safety.ingest import require
from tidegraph.protocol.jobs import Ending, Publication
from tidegraph.protocol.names import LONGEST_DATASET_NAME, MOST_READERS, OUTPUT

_REFUSAL_SECONDS: Final = 3600.0  # for its client to hear why it never had its name


def claim(s: Cluster, g: Graph, publication: Publication) -> None:
    is_plain = not (g.submit.persist or g.submit.imports)
    require(is_plain and g.submit.keep_seconds > 0, "an odd dataset")
    names = publication.name, *publication.readers
    is_short = max(map(len, names)) <= LONGEST_DATASET_NAME
    require(is_short and len(publication.readers) <= MOST_READERS, "an absurd dataset")
    for name, outputs in publication.outputs.items():
        if not _may_publish(g, s.graphs.get(name), outputs):
            s.fail(g, Ending.SOURCE_LOST)
            return
    for name, outputs in publication.outputs.items():
        source = g.lending.sources[name] = s.graphs[name]
        source.lending.importers[g.id] = g
        for output in outputs:
            source.lending.claims[output] = source.lending.claims.get(output, 0) + 1


def _may_publish(g: Graph, source: Graph | None, outputs: list[int]) -> bool:
    if source is None or source.user is not g.user or source.submit.separate:
        return False
    flags, is_done = source.flags, source.submit.persist and source.reported
    return is_done and all(0 <= x < len(flags) and flags[x] & OUTPUT for x in outputs)


def take_name(
    s: Cluster, g: Graph, publication: Publication, close: Callable[[Cluster, Graph], None]
) -> bool:
    """Or else fail, or wait for chunks that are missing."""
    chunks = [(x, publication.outputs[x.id]) for x in g.lending.sources.values()]
    if any(x.lending.dropped.keys() & tasks for x, tasks in chunks):
        s.fail(g, Ending.SOURCE_LOST)
        return False
    if not all(_are_at_hand(s, x, ints(tasks)) for x, tasks in chunks):
        return False
    if g.lending.is_overtaken:  # as if it had had the name, and then been replaced
        g.submit = replace(g.submit, keep_seconds=s.settings.lease)
        return True
    s.datasets = listed(s)
    if old := s.datasets.get(key := (g.user.name, publication.name)):
        if old.graph not in s.graphs:
            s.expire(s.detached[old.graph], s.now)
        elif publication.replaces:
            close(s, s.graphs[old.graph])
        else:
            s.fail(g, Ending.NAME_TAKEN)
            return False
    sizes = (x.size[t] for x in g.lending.sources.values() for t in publication.outputs[x.id])
    s.datasets[key] = Dataset(g.id, publication.readers, sum(sizes))
    _overtake(s, g, publication)
    return True


def _are_at_hand(s: Cluster, g: Graph, tasks: Ints) -> bool:
    """Whether each is on a worker that answers, or in a pack that nobody has failed to read."""
    is_answering = view(s.responsive).take(view(g.holder).take(tasks)) != 0
    others = tasks[(view(g.state).take(tasks) != DONE) | ~is_answering].tolist()
    found = ((g.state[x] == DONE and s.sources(g, x)) or _is_saved(g, x) for x in others)
    return all(found) and not g.is_in_doubt


def _is_saved(g: Graph, task: int) -> bool:
    is_being_tried = g.state[task] != DONE and g.copies.backups[0][task]
    has_failed = g.attempts.bounces.get((task, -g.pack_of(task)))
    return bool(g.pack_of(task)) and not (is_being_tried or has_failed)


def _overtake(s: Cluster, g: Graph, publication: Publication) -> None:
    """Publications take effect in the order of their submission, whichever is ready first."""
    for earlier in takewhile(lambda x: x is not g, s.graphs.values()):
        rival = earlier.submit.publication
        is_pending = earlier.user is g.user and not earlier.reported
        if is_pending and rival and rival.name == publication.name:
            earlier.lending.is_overtaken = True
            if not publication.replaces:
                s.fail(earlier, Ending.NAME_TAKEN)


def on_removed(s: Cluster, g: Graph, publication: Publication) -> None:
    if not g.reported:
        g.submit = replace(g.submit, keep_seconds=min(g.submit.keep_seconds, _REFUSAL_SECONDS))
    for source in g.lending.sources.values():
        for output in publication.outputs[source.id]:
            imports.end_claim(s, source, output)


def listed(s: Cluster) -> dict[tuple[str, str], Dataset]:
    """The lost ones too."""
    return {key: x for key, x in s.datasets.items() if x.graph in s.graphs or x.graph in s.detached}


def chunks_lost(g: Graph | None) -> set[bool]:
    """For each of a dataset's chunks, whether it is lost for good."""
    if g is None or g.submit.publication is None:
        return {True}
    outputs = g.submit.publication.outputs
    return {_is_lost(x, t) for x in g.lending.sources.values() for t in outputs[x.id]}


def _is_lost(g: Graph, task: int) -> bool:
    """Not while it may return once its owner has tried to read it. See ``reinstating``."""
    if task not in g.lending.dropped:
        return False
    missing = g.copies.missing.get(task)
    return not missing or missing.is_heard or not g.rests_on_effects()


def is_lent(source: Graph, outputs: Iterable[int], may_read: Callable[[Publication], bool]) -> bool:
    """Whether each of these is in some dataset that the asker may read."""
    unlent = set(outputs)
    for g in source.lending.importers.values():
        is_over = g.closed or g.failure or g.lending.is_overtaken
        if (publication := g.submit.publication) and g.reported and not is_over:
            unlent.difference_update(publication.outputs[source.id] * may_read(publication))
    return not unlent


def may_import(g: Graph, source: Graph, outputs: list[int]) -> bool:
    return source.user is g.user or is_lent(source, outputs, lambda x: g.user.name in x.readers)
