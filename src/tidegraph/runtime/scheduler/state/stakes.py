"""What would be lost if the scheduler ran ahead of its state, and then ended."""

from tidegraph.core.scheduler import SchedulerCore
from tidegraph.protocol.names import AT_MOST_ONCE
from tidegraph.runtime.scheduler.storage.graphs import Graphs


def has_confirmed_job(core: SchedulerCore, graphs: Graphs) -> bool:
    living = (g.id for g in core.graphs.values() if g.submit.keep_seconds and not g.closed)
    return any(
        (data := graphs.get(job)) and not data.unconfirmed for job in (*core.detached, *living)
    )


def has_unrepeatable_work(core: SchedulerCore) -> bool:
    """Then even plain steps matter: workers forget its reports, and drop its values."""
    return any(g.any_flags & AT_MOST_ONCE and g.tally.outputs_left for g in core.graphs.values())
