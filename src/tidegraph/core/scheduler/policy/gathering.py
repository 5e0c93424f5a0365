"""Which graphs' ``Finished`` reports wait for a later step.

Recording any of a graph's reports costs as much as thirty tasks do, and so does assigning from it.
When many graphs share a large cluster, a step would pay that for nearly every report. So each takes
only the few graphs that have waited longest, and the others' reports gather. To safety that is
no more than a slower link.
"""

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.results import Batch


def left_for_later(s: Cluster) -> list[int]:
    if not s.pool.pace or len(s.unrecorded) <= tuning.GRAPHS_PER_STEP or s.returning:
        return []
    patient = [x for x, batch in s.unrecorded.items() if _can_wait(s.graphs.get(x), batch)]
    return patient[tuning.GRAPHS_PER_STEP :]


def _can_wait(g: Graph | None, batch: Batch) -> bool:
    """If its workers have plenty to go on with, and no other graph's reports depend on these."""
    if g is None or g.submit.persist or g.lending.imports:
        return False
    left = len(g.state) - g.tally.done - tuning.PROMPT_TASKS
    return 2 * batch.tasks < min(left, sum(g.user.runs.values()), tuning.GATHERED_TASKS)
