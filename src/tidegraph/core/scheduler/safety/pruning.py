"""Stopping the work of a closed graph that lives on for its importers.

An output that none of them claims is released, whether or not it exists yet. ``repair.review`` then
abandons each task that nothing needs, from the outputs back. Meanwhile the graph is halted.
"""

from array import array

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.tasks import DONE, ROOT
from tidegraph.core.scheduler.safety.moves import TO_UNCHECKED


def begin(s: Cluster, g: Graph) -> None:
    if not (g.running and g.submit.persist and g.tally.outputs_left):
        return
    # Roots are otherwise dealt out in stretches, from which none can be taken back.
    state, roots, outputs = view(g.state), view(g.roots), view(g.outputs)
    roots = roots[state.take(roots) == ROOT]
    g.state.move_all(roots, TO_UNCHECKED)
    g.roots, queues = array("i"), g.queues
    queues.stretches, queues.dealt, queues.roots_taken = {}, 0, 0
    g.repairs.reviews.frombytes(roots[::-1].tobytes())
    g.repairs.reviews.frombytes(outputs[state.take(outputs) < DONE].tobytes())
    g.repairs.pruning = True
    s.repairing[g.id] = g
