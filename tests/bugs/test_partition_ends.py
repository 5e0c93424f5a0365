"""V4, V143, N171 and N230: steps after a sort whose serial partitions cannot be known."""

import contextlib

import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from tests.bugs.marks import expect, open_bug
from tests.client.test_unknown_ends import serially
from tidegraph import GraphError

pytestmark = pytest.mark.slow

NAMES = pd.DataFrame({"k": range(9), "label": range(20, 29)})


def readings():
    random = np.random.default_rng(5)
    columns = {"t": random.permutation(6000), "k": random.integers(0, 9, 6000)}
    rows = pd.DataFrame(columns | {"v": random.integers(0, 1000, 6000)}).to_dict("records")
    return db.from_sequence(rows, npartitions=6).persist().to_dataframe().persist().set_index("t")


def written(frame, path):
    frame.to_csv(path, single_file=True, index=False)
    return path.read_text()


SEEING = {
    "query": lambda x: x.query("v > v.mean()").compute().index.tolist(),
    "eval": lambda x: x.eval("z = v - v.mean()").z.compute().tolist(),
    "concat": lambda x: dd.concat([x, x], interleave_partitions=True).compute().index.tolist(),
    "shuffle": lambda x: x.shuffle("k", ignore_index=True).compute().index.tolist(),
    "divisions": lambda x: x.divisions,
}
BLIND = {
    "itertuples": lambda x, _: list(map(tuple, x.itertuples())),
    "iterrows": lambda x, _: [row.v for _, row in x.iterrows()],
    "file without the index": lambda x, path: written(x.reset_index(), path),
    "head of a merge": lambda x, _: x.merge(NAMES, on="k").head().to_dict(),
    "nunique": lambda x, _: x.reset_index().v.nunique().compute(),
}
UNRULED = {
    "idxmax": lambda x: x.groupby("k").v.idxmax().compute().sort_index().tolist(),
    "groups' rolling": lambda x: x.groupby("k").v.rolling(3).max().compute().sum(),
    "array": lambda x: x.v.to_dask_array(lengths=True).sum().compute(),
    "values": lambda x: x.v.values.sum().compute(),
    "category": lambda x: x.k.astype("category").value_counts().compute().to_dict(),
    "row by row": lambda x: x.map_partitions(lambda p: p.assign(w=p.v * 2)).w.compute().tolist(),
    "index dropped later": lambda x: x.reset_index().merge(NAMES, on="k").compute().v.sum(),
}


@pytest.mark.parametrize("step", SEEING)
def test_a_step_gives_the_serial_answer_or_is_refused(client, step):
    serial = serially(lambda: SEEING[step](readings()))
    try:
        assert SEEING[step](readings()) == serial
    except GraphError as error:
        assert "divisions=" in str(error)


@pytest.mark.parametrize("step", BLIND)
def test_a_step_that_cannot_see_the_ends_is_not_refused(client, tmp_path, step):
    serial = serially(lambda: BLIND[step](readings(), tmp_path / "serial.csv"))
    assert BLIND[step](readings(), tmp_path / "ours.csv") == serial


@open_bug("N230: a step is refused unless a rule shows that it cannot see the ends")
def test_nor_is_an_ordinary_step_that_has_no_rule(client):
    refused = []
    for name, step in UNRULED.items():
        serial = serially(lambda step=step: step(readings()))
        try:
            assert step(readings()) == serial
        except GraphError:
            refused.append(name)
    expect(not refused, f"{refused} are refused")


def test_each_file_has_the_serial_rows_or_writing_is_refused(client, tmp_path):
    def lengths(folder):
        readings().to_parquet(folder)
        return [len(pd.read_parquet(x)) for x in sorted(folder.iterdir()) if x.name[0] != "."]

    serial = serially(lambda: lengths(tmp_path / "serial"))
    with contextlib.suppress(GraphError):
        expect((ours := lengths(tmp_path / "ours")) == serial, f"{ours} rows for {serial}")
