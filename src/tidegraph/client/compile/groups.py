"""Sort tasks into groups that should each take about the same time."""

import re
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from tidegraph.graph.edges import Indexes
from tidegraph.graph.probing import peek
from tidegraph.integrations.dask.scan import Scan

_MAX_GROUPS: Final = 1 << 10
_MAX_NAME: Final = 80
# From the first word that is a number or a token, or else from a number at the end.
_SERIAL: Final = re.compile(r"[-_ ](\d+|[0-9a-f]{8,})([-_ ].*)?$|\d+$")


def group_chains(
    scan: Scan, heads: Indexes, nodes: Indexes
) -> tuple[NDArray[np.uint16], list[str]]:
    """The same as ``group_tasks``, by the groups of each task's first and last steps."""
    steps, names = group_tasks(scan, np.concatenate((heads, nodes)))
    pairs = steps[: len(nodes)].astype(np.int32) * len(names) + steps[len(nodes) :]
    present = np.bincount(pairs).nonzero()[0]
    ends = [divmod(pair, len(names)) for pair in present.tolist()]
    joined = ["-".join(dict.fromkeys((names[first], names[last]))) for first, last in ends]
    if len(joined) > _MAX_GROUPS:
        joined[_MAX_GROUPS:] = ["other"]
    groups = present.searchsorted(pairs).clip(max=_MAX_GROUPS)
    return groups.astype("<u2"), [name[:_MAX_NAME] for name in joined]


def group_tasks(scan: Scan, nodes: Indexes) -> tuple[NDArray[np.uint16], list[str]]:
    """Each task's group and each group's name."""
    kinds = scan.kinds[nodes]
    examples = np.full(scan.kind_count, -1)
    examples[kinds] = nodes
    groups: dict[tuple[str, str], int] = {}
    group_of_kind = [0] * scan.kind_count
    for kind, node in enumerate(examples.tolist()):
        if node < 0:
            continue
        label = _label(scan, node) if kind else ("data", "")
        if len(groups) >= _MAX_GROUPS and label not in groups:
            label = ("other", "")
        group_of_kind[kind] = groups.setdefault(label, len(groups))
    return np.array(group_of_kind, "<u2")[kinds], [name for name, _ in groups]


def _label(scan: Scan, node: int) -> tuple[str, str]:
    """The stem of the task's key and the name of its function."""
    key, task = scan.keys[node], scan.tasks[node]
    function: Any = task[0] if type(task) is tuple else peek(task, "func", task)
    function = peek(function, "func", function)
    called = str(getattr(function, "__name__", type(function).__name__))
    name = key[0] if type(key) is tuple and key else key
    stem = _SERIAL.sub("", name, 1) if isinstance(name, str) else ""
    return (stem or called)[:_MAX_NAME], called
