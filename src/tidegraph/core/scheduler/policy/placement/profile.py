"""Learning how long a graph's tasks take, and how large their results are."""

from typing import Final

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.results import Results
from tidegraph.core.scheduler.policy.placement import newcomers
from tidegraph.core.scheduler.tuning import BULKY_BYTES, QUICK_MICROS, TASK_MICROS
from tidegraph.protocol.names import NONE_SIZE

_SAMPLES: Final = 32
_LONGEST_MICROS: Final = 1 << 29  # so that estimates fit their column


def learn(s: Cluster, g: Graph, results: Results) -> None:
    """A few samples are enough: a wrong estimate is put right by retraction, for a round trip.

    The stride only skips groups of quick tasks, since slow ones come in small batches.
    """
    profile, tasks, sizes = g.profile, results.tasks, results.sizes
    estimates, longest, returns = profile.estimates, profile.longest, profile.returns
    profile.bulky = profile.bulky or max(sizes) >= BULKY_BYTES or bool(g.lending.imports)
    for index in range(len(tasks) - 1, -1, -1 - len(tasks) // _SAMPLES):
        task = tasks[index]
        kind, cost = g.group[task], min(results.micros[index] + TASK_MICROS, _LONGEST_MICROS)
        profile.typical = estimates[kind] = (cost + (estimates[kind] or cost)) >> 1
        profile.sizes[kind] = sizes[index]
        if (whole := results.micros[index] + TASK_MICROS) > longest[kind]:
            w = s.workers.get(results.workers[index])
            if not (longest[kind] and w and newcomers.has_just_joined(s, g, w)):
                longest[kind] = whole
        if returns[kind] >= 0:
            returns[kind] += 1
        if sizes[index] > profile.root_bytes and g.input_start[task] == g.input_start[task + 1]:
            profile.root_bytes = sizes[index]
    if NONE_SIZE in sizes:
        for task, size in zip(tasks, sizes, strict=True):
            if size == NONE_SIZE:
                returns[g.group[task]] = -1
    profile.quick = not profile.bulky and profile.typical <= QUICK_MICROS


def estimate(g: Graph, task: int) -> int:
    return g.profile.estimates[g.group[task]] or g.profile.typical
