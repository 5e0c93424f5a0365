"""Refuse to draw from, or choose among, partitions that a serial run may have divided otherwise.

Dask seeds each partition apart, and ``set_index`` and ``sort_values`` choose their divisions by the
frame's name. Where ``serial_names`` cannot learn that, the frame carries a *doubt*, which says why.
Nothing else is refused, since the rows and their order are right.
"""

# mypy: allow-untyped-calls

from typing import Any

from dask.dataframe.dask_expr._expr import Blockwise
from dask.dataframe.dask_expr._shuffle import BaseSetIndexSortValues, SortValues, _get_divisions

from tidegraph.errors import GraphError
from tidegraph.graph.dask.serial_names import doubt_about


def require_serial_partitions(expression: Any) -> None:
    for step in expression.find_operations(BaseSetIndexSortValues):
        if _is_sampled(step) and (doubt := doubt_about(step, may_read=True)):
            raise GraphError(
                "a seeded draw may pick other rows than in a serial run, since a frame that "
                f"{doubt} cannot be given the same divisions. Draw before sorting, or give "
                "set_index its divisions="
            )


def require_serial_ends(expression: Any) -> None:
    """Of its partitions, which are those of any sort that leads to it partition by partition."""
    steps, met = [expression], set()
    for step in steps:  # which grows
        if isinstance(step, BaseSetIndexSortValues):
            if (doubt := doubt_about(step, may_read=True)) and _is_sampled(step):
                raise GraphError(
                    "these partitions may have other rows than in a serial run, since a frame that "
                    f"{doubt} cannot be given the same divisions. Give set_index its divisions="
                )
        elif isinstance(step, Blockwise) and step._name not in met:
            met.add(step._name)
            steps += step.dependencies()


def _is_sampled(step: Any) -> bool:
    if isinstance(step, SortValues):
        if step.frame.npartitions == 1:
            return False
        column, ascending = step.frame[step.by[0]], step._divisions_ascending
    elif step.user_divisions is None:
        column, ascending = step._divisions_column, step.ascending
    else:
        return False
    if (count := step._npartitions_input) == 1:
        return False
    *_, is_sorted = _get_divisions(step.frame, column, count, ascending, upsample=step.upsample)
    return not (is_sorted and count == step.frame.npartitions)
