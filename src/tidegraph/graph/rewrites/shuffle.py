"""Shuffle a dataframe, which is how Dask also merges, sorts, sets an index and groups.

Rows arrive in the order of their inputs, and in their own order within each, through any number
of Dask's stages. So one exchange can do the work of them all, and ``frames`` sees to the dtypes.

Two things depend on the other rows that a row met on its way: whether an index is regular (a
``RangeIndex``, or times with a ``freq``), and where an Arrow column's chunks end, which decides
the last bits of its sum. So an index that is kept follows Dask's route, with exchanges for each
stage, and rejoins its columns at the end. A frame with Arrow numbers goes that way whole,
and so does one with text on its way to being persisted.
"""

# mypy: allow-untyped-calls

from collections.abc import Callable
from dataclasses import replace
from typing import Any

import numpy as np
import pandas as pd
from dask._task_spec import Alias, DataNode, Task, TaskRef, cull
from dask.dataframe.shuffle import shuffle_group_2, shuffle_group_get

from tidegraph.graph.exchange.pieces import Gathered, Pieces
from tidegraph.graph.rewrites import frames
from tidegraph.graph.rewrites.frames import TARGETS, Plan
from tidegraph.graph.rewrites.layer import Layer, add_exchange
from tidegraph.graph.rewrites.stages import USUAL_BRANCH, Stages


def can_exchange(shuffle: Any) -> bool:
    return bool(
        min(shuffle.frame.npartitions, shuffle.npartitions_out) > 1
        and shuffle.partitioning_index == TARGETS
        and isinstance(shuffle.frame._meta, pd.DataFrame)
    )


def shuffle_layer(shuffle: Any) -> Layer:
    """The tasks of one of Dask's ``TaskShuffle`` expressions."""
    layer: Layer = {}
    meta, stages = shuffle.frame._meta, _stages(shuffle)
    if stages and (frames.has_arrow_numbers(meta) or frames.must_keep_tokens(meta)):
        for i, key in enumerate(_add_stages(layer, shuffle, stages, meta, frames.cut)):
            layer[shuffle._name, i] = Alias((shuffle._name, i), key)
    elif stages and _index_shows(shuffle, stages):
        indexes = _add_stages(layer, shuffle, stages, meta[[TARGETS]], _cut_index)
        _add_one_pass(layer, shuffle, stages, indexes)
    else:
        _add_one_pass(layer, shuffle, stages)
    # Dask would take a task that has no reader for one more result.
    return cull(layer, shuffle.__dask_keys__())


def _stages(shuffle: Any) -> Stages | None:
    most = _option(shuffle, "max_branch") or USUAL_BRANCH
    inputs = shuffle.frame.npartitions
    return Stages.of(inputs, most) if min(inputs, len(shuffle._partitions)) > most else None


def _index_shows(shuffle: Any, stages: Stages) -> bool:
    """After ``_cut_again`` even an ignored one does, in the class of an empty output's index."""
    return bool(not shuffle.ignore_index or shuffle.npartitions_out != stages.inputs)


def _option(shuffle: Any, name: str) -> Any:
    return (shuffle.options or {}).get(name)


def _keys(shuffle: Any) -> tuple[Any, ...]:
    keys = shuffle.original_partitioning_index
    keys = tuple(keys) if isinstance(keys, list | tuple) else (keys,)
    are_columns = all(np.isscalar(x) and x in shuffle.frame.columns for x in keys)
    return keys if are_columns and TARGETS not in keys else ()


def _token(shuffle: Any) -> str:
    return str(shuffle._name.rpartition("-")[2])


def _add_one_pass(
    layer: Layer, shuffle: Any, stages: Stages | None, indexes: list[Any] | None = None
) -> None:
    """``indexes`` are the keys of frames that have each output's index, if that goes apart."""
    frame, parts = shuffle.frame, list(map(int, shuffle._partitions))
    keeps_index = not (shuffle.ignore_index or indexes)
    # An ignored index counts from 0 in each piece of Dask's last stage.
    last_pieces = stages.reaches[-2] if stages else 1
    numbered_together = frame.npartitions if indexes else last_pieces
    plan = Plan(
        shuffle.npartitions_out,
        np.unique(np.array(parts, np.int64)),
        frames.schema_of(frame._meta, keeps_index),
        keeps_index,
        numbered_together,
        imitated=stages,
        keys=_keys(shuffle),
    )
    inputs = (((frame._name, i), (plan, i == 0)) for i in range(frame.npartitions))
    outputs = (
        ((shuffle._name, i), part, (plan, part, TaskRef(indexes[i])) if indexes else (plan, part))
        for i, part in enumerate(parts)
    )
    join = _join_with_index if indexes else frames.join
    add_exchange(layer, "shuffle", _token(shuffle), 0, frames.cut, inputs, join, outputs)


def _add_stages(
    layer: Layer, shuffle: Any, stages: Stages, meta: Any, cut: Callable[..., Pieces]
) -> list[Any]:
    """Dask's own route, with an exchange among each ``branch`` partitions. Gives its outputs."""
    token, branch, total = _token(shuffle), stages.branch, stages.reaches[-1]
    padding = f"shuffle-padding-{token}"
    layer[padding] = DataNode(padding, meta)
    keys: list[Any] = [(shuffle.frame._name, i) for i in range(stages.inputs)]
    keys += [padding] * (total - stages.inputs)
    keeps_index = not shuffle.ignore_index
    schema = frames.schema_of(meta, keeps_index, is_final=False)
    whole = Plan(branch, np.arange(branch), schema, keeps_index, numbered_together=1)
    for stage in range(stages.depth):
        step, label = branch**stage, f"shuffle-stage{stage}"
        plan, name = replace(whole, digit=(stages.inputs, step)), f"{label}-{token}"
        for first in range(total):
            if first // step % branch == 0:
                members = range(first, first + branch * step, step)
                inputs = ((keys[i], (plan, i == first)) for i in members)
                outputs = (((name, i), part, (plan, part)) for part, i in enumerate(members))
                add_exchange(layer, label, token, first, cut, inputs, frames.join, outputs)
        keys = [(name, i) for i in range(total)]
    if shuffle.npartitions_out == stages.inputs:
        return [keys[part] for part in shuffle._partitions]
    return _cut_again(layer, shuffle, keys[: stages.inputs])


def _cut_again(layer: Layer, shuffle: Any, keys: list[Any]) -> list[Any]:
    """For more outputs than inputs, Dask ends by dividing each partition where it is."""
    groups, name = (f"shuffle-{label}-{_token(shuffle)}" for label in ("group", "part"))
    for i, key in enumerate(keys):
        arguments = TARGETS, shuffle.ignore_index, shuffle.npartitions_out
        layer[groups, i] = Task((groups, i), shuffle_group_2, TaskRef(key), *arguments)
    for i, part in enumerate(map(int, shuffle._partitions)):
        group = TaskRef((groups, part % len(keys)))
        layer[name, i] = Task((name, i), shuffle_group_get, group, part)
    return [(name, i) for i in range(len(shuffle._partitions))]


def _cut_index(frame: Any, plan: Plan, is_first: bool) -> Pieces:
    return frames.cut(frame[[TARGETS]], plan, is_first)


def _join_with_index(gathered: Gathered, plan: Plan, part: int, indexed: Any) -> Any:
    frame = frames.join(gathered, plan, part)
    frame.index = indexed.index
    return frame
