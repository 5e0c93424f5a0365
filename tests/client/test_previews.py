"""An ``at_most_once`` step is never started only so that Dask can plan a later one."""

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from tidegraph import GraphError, at_most_once

TABLE = pd.DataFrame({"k": np.arange(40)[::-1], "s": "a"})

PLANNING = {
    "set_index": lambda frame, _: frame.set_index("k"),
    "sort_values": lambda frame, _: frame.sort_values("k").persist(),
    "sorted": lambda frame, _: frame.assign(k=-frame.k).set_index("k", sorted=True),
    "repartition": lambda frame, _: frame.repartition(partition_size=99),
    "categorize": lambda frame, _: frame.categorize(["s"]),
    "as_known": lambda frame, _: frame.s.astype("category").cat.as_known(),
    "to_dask_array": lambda frame, _: frame.k.to_dask_array(lengths=True),
    "to_records": lambda frame, _: frame.to_records(lengths=True),
    "from_map": lambda _, step: dd.from_map(step, [TABLE]),
    "from_delayed": lambda _, step: dd.from_delayed([dask.delayed(step)(TABLE)]),
    "bag's types": lambda _, step: db.from_sequence([(1, 2)]).map(step).to_dataframe(),
    "bag's sizes": lambda _, step: db.range(2, 1).map(step).repartition(partition_size=99),
    "chunk sizes": lambda _, step: (x := da.ones(2).map_blocks(step, meta=np.ones(0)))[
        x > 0
    ].compute_chunk_sizes(),
}


@pytest.fixture
def step(tmp_path):
    def note(value):
        with open(tmp_path / "runs", "a") as file:
            file.write("x")
        return value

    return at_most_once(note)


@pytest.mark.parametrize("way", PLANNING)
def test_it_is_refused_before_anything_has_started(client, tmp_path, step, way):
    frame = dd.from_pandas(TABLE, 2).map_partitions(step, meta=dd.from_pandas(TABLE, 2))
    with pytest.raises(GraphError, match=r"would run twice.*persist that step first"):
        PLANNING[way](frame, step).compute()
    assert not (tmp_path / "runs").exists()


@pytest.mark.parametrize("is_persisted", [True, False])
def test_it_runs_once_if_it_is_persisted_or_nothing_is_left_to_plan(
    client, tmp_path, step, is_persisted
):
    frame = dd.from_pandas(TABLE, 2).map_partitions(step, meta=dd.from_pandas(TABLE, 2))
    divisions = None if is_persisted else [0, 20, 39]
    frame = (frame.persist() if is_persisted else frame).set_index("k", divisions=divisions)
    assert frame.compute().index.tolist() == list(range(40))
    assert (tmp_path / "runs").read_text() == "xx"
