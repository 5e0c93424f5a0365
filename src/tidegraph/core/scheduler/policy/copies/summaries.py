"""Keeping what one worker has handed to another, where it sums up much work.

Near the end of a reduction one worker's value stands for everybody's work, and its inputs have been
released. A cut may come too late for that. But if the senders keep their *summaries*, which takes
no copying, a death costs only the dead worker's own share.
"""

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.results import Results
from tidegraph.core.scheduler.model.tasks import DONE
from tidegraph.core.scheduler.safety import commands
from tidegraph.protocol.names import NO_WORKER


def keep_inputs(s: Cluster, g: Graph, results: Results) -> None:
    """Of tasks that have finished, before that is recorded."""
    cuts, kept, fresh = g.cuts, g.cuts.summaries, []
    for x in dict.fromkeys(_handed_over(s, g, results)) if cuts.lineage else ():
        size = g.size[x] + tuning.VALUE_BYTES
        is_dense = cuts.lineage[x] * tuning.NETWORK_RATE > tuning.SUMMARY_RATIO * size
        is_link = 1 < g.reader_count(x) < tuning.HOT_READERS  # as in a stencil, for cuts
        is_held = g.state[x] == DONE and g.holder[x] != NO_WORKER
        if is_dense and is_held and not (is_link or x in kept):
            kept[x] = size
            cuts.summary_bytes += size
            fresh.append(x)
        elif x in kept and x in g.copies.caches:  # cuts count on it, so it must go last
            kept[x] = kept.pop(x)
    if fresh:
        commands.keep(g, columns.ints(fresh))


def _handed_over(s: Cluster, g: Graph, results: Results) -> list[int]:
    """The inputs that came from other workers, with much work behind them."""
    lineage, holder, least = g.cuts.lineage, g.holder, tuning.SUMMARY_MICROS
    if len(results.tasks) < s.settings.bulk:
        return [
            x
            for task in results.tasks
            for x in g.inputs[g.input_start[task] : g.input_start[task + 1]]
            if holder[x] != holder[task] and lineage[x] > least
        ]
    inputs, counts = results.inputs(g)
    inputs = inputs[view(holder).take(inputs) != view(holder).take(results.index).repeat(counts)]
    found: list[int] = inputs[view(lineage).take(inputs) > least].tolist()
    return found


def trim(s: Cluster, g: Graph) -> None:
    """The oldest go first, since a cut has most likely taken their place."""
    cuts, gone = g.cuts, []
    room = tuning.SUMMARY_MEMORY_SHARE * s.memory_limit / len(s.graphs)
    if g.user.memory_cap or g.closed or not g.has_work:
        room = 0
    for task, size in cuts.summaries.items() if cuts.summary_bytes > room else ():
        if cuts.summary_bytes <= 0.75 * room:
            break
        gone.append(task)
        cuts.summary_bytes -= size
    for task in gone:
        del cuts.summaries[task]
    if gone:
        commands.let_go(s, g, columns.ints(gone))
