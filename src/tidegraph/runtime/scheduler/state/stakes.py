"""What would be lost if the scheduler ran ahead of its state, and then ended."""

from tidegraph.core.scheduler import SchedulerCore, views
from tidegraph.core.scheduler.model.columns import view
from tidegraph.core.scheduler.model.tasks import AHEAD, ASSIGNED
from tidegraph.protocol.names import AT_MOST_ONCE, INLINE
from tidegraph.runtime.scheduler.state.files import pack_name
from tidegraph.runtime.scheduler.storage.graphs import Graphs


def confirmed_jobs(core: SchedulerCore, graphs: Graphs) -> list[int]:
    whole = (g for g in core.graphs.values() if g.submit.keep_seconds and g.fully_arrived)
    living = (g.id for g in whole if not g.closed)
    jobs = {*core.detached, *living}
    return [job for job in jobs if (data := graphs.get(job)) and not data.unconfirmed]


def has_jobs_besides_datasets(core: SchedulerCore, graphs: Graphs) -> bool:
    jobs = map(core.graphs.get, confirmed_jobs(core, graphs))
    return any(g is None or g.submit.publication is None for g in jobs)


def has_precious_packs(core: SchedulerCore) -> bool:
    """Whether checkpoint storage has values that it may be impossible to make again."""
    kept = (g for g in core.graphs.values() if g.submit.persist or g.any_flags & AT_MOST_ONCE)
    return any(any(g.copies.saved) for g in kept)


def packs_with_state(core: SchedulerCore) -> list[str]:
    """Their files' names."""
    return [pack_name(g.id, pack) for g in core.graphs.values() for pack in g.copies.sheltered]


def detached_jobs(core: SchedulerCore) -> list[int]:
    """Those that are on their way too."""
    living = (g.id for g in core.graphs.values() if g.submit.keep_seconds and not g.closed)
    return [*{*core.detached, *living}]


def with_sources(core: SchedulerCore, jobs: list[int]) -> set[int]:
    return {*jobs, *(source.id for job in jobs for source in views.sources(core, job))}


def has_unrepeatable_work(core: SchedulerCore) -> bool:
    """Then even plain steps matter: workers forget its reports, and drop its values."""
    return any(g.any_flags & AT_MOST_ONCE and g.tally.outputs_left for g in core.graphs.values())


def has_kept_values(core: SchedulerCore, graph: int) -> bool:
    """Whether it may have reported values that can be read with none of its user data."""
    if (g := core.graphs.get(graph)) is None or g.submit.keep_seconds or not g.running:
        return False
    return g.submit.persist and (g.reported or g.submit.separate)


def unkept_calls(core: SchedulerCore, graph: int) -> list[int]:
    """Those that are unfinished, or whose values were uploaded."""
    g = core.graphs[graph]
    return [task for task in g.outputs if g.flags[task] & INLINE] if g.submit.separate else []


def calls_from(core: SchedulerCore, graph: int, first: int) -> list[int]:
    g = core.graphs[graph]
    return [task for task in g.outputs if task >= first]


def runs_on(core: SchedulerCore, graph: int, worker: int) -> list[int]:
    if (g := core.graphs.get(graph)) is None:
        return []
    state = view(g.state)
    is_run = (view(g.holder) == worker) & ((state == AHEAD) | (state == ASSIGNED))
    tasks: list[int] = is_run.nonzero()[0].tolist()
    return tasks


def may_fail_for_room(core: SchedulerCore, graph: int) -> bool:
    g = core.graphs.get(graph)
    return g is not None and not (g.reported or g.submit.separate) and is_unfinished(core, graph)


def has_first_runs_left(core: SchedulerCore, graph: int) -> bool:
    """If only after a retry. Whatever has been reported is made again under its fingerprint."""
    g = core.graphs.get(graph)
    return g is not None and g.running and bool(g.tally.outputs_left) and not g.reported


def is_unfinished(core: SchedulerCore, graph: int) -> bool:
    g = core.graphs.get(graph)
    return g is not None and (not g.running or bool(g.tally.outputs_left))
