"""Put first the tasks that an annotation gives a higher priority, as far as their inputs allow."""

from collections.abc import Mapping

import numpy as np

from tidegraph.graph.edges import Edges, Indexes, as_array


def reorder(edges: Edges, given: Mapping[int, float]) -> Indexes | None:
    """The tasks in their new order, or None if all are alike. Equals keep the order they had.

    A task with a priority above zero lends it to its inputs. No task outranks one of its inputs.
    """
    if len(set(given.values()) | ({0} if len(given) < len(edges) else set())) < 2:
        return None
    ranks = [given.get(task, 0.0) for task in range(len(edges))]
    readers, inputs = as_array(edges.readers()), as_array(edges.inputs)
    for reader, source in zip(reversed(readers), reversed(inputs), strict=True):
        if ranks[reader] > max(0.0, ranks[source]):
            ranks[source] = ranks[reader]
    for reader, source in zip(readers, inputs, strict=True):
        ranks[reader] = min(ranks[reader], ranks[source])
    return np.argsort(-np.array(ranks), kind="stable")
