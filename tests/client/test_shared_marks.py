"""A marked function runs once, however many collections Dask has fused it into."""

import dask
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from tests.client.test_kept_marks import no_marks_for_other_tests  # noqa: F401
from tidegraph import at_most_once

pytestmark = pytest.mark.filterwarnings("ignore:Computing mixed")

READERS = {
    "a bag": lambda x: [x.to_bag()],
    "itself and a bag": lambda x: [x, x.to_bag()],
    "a sum and a bag": lambda x: [x.a.sum(), x.to_bag().count()],
    "two bags": lambda x: [x.a.to_bag(), x.b.to_bag()],
    "mapped bags": lambda x: [x.a.to_bag().map(abs).sum(), x.b.to_bag().filter(bool).map(str)],
    "zipped bags": lambda x: [db.zip(x.a.to_bag(), x.b.to_bag())],
    "two formats": lambda x: [x.a.to_bag(), x.to_bag(format="dict")],
    "delayeds": lambda x: [*x.a.to_delayed(), *x.b.to_delayed()],
    "arrays": lambda x: [x.a.values, x.b.values * 2],
    "an array and a sum": lambda x: [x.a.values, x.b.sum()],
}


def frame(log, is_annotated):
    def note(part):
        with open(log, "a") as file:
            file.write(f"{part.a.iloc[0]}\n")
        return part.a * 2

    table = dd.from_pandas(pd.DataFrame({"a": range(8)}), 2) + 1
    with dask.annotate(**{"at_most_once": True} if is_annotated else {}):
        doubled = table.map_partitions(
            note if is_annotated else at_most_once(note), meta=("b", int)
        )
    return table.assign(b=doubled, a=table.a + doubled)


@pytest.mark.parametrize("is_annotated", [False, True])
@pytest.mark.parametrize("readers", READERS)
def test_each_partition_is_seen_once(client, tmp_path, readers, is_annotated):
    def run(name, **how):
        results = dask.compute(*READERS[readers](frame(tmp_path / name, is_annotated)), **how)
        return [np.asarray(x).tolist() for x in results]

    assert run("ours") == run("serial", scheduler="sync")
    assert sorted((tmp_path / "ours").read_text().split()) == ["1", "5"]
