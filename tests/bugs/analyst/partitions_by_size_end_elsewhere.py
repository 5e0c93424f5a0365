"""``repartition(partition_size=...)`` cuts elsewhere, so a seeded sample has other rows.

A shuffled column of text has no validity bitmap unless it has a null, and serially it has one. So
``memory_usage`` is smaller, and Dask cuts by that. The control's frame has no text.

The sample should be the serial one, or be refused.
"""

import dask
import dask.dataframe as dd
import kit
import numpy as np
import pandas as pd

from tidegraph import Client, GraphError


def shuffled(label):
    """Dask remembers sizes by a frame's name, so each run's has a label of its own."""
    rng = np.random.default_rng(0)
    frame = pd.DataFrame({"station": rng.integers(0, 1000, 40_000), label: np.arange(40_000)})
    if not kit.CONTROL:
        frame["flag"] = pd.Series(rng.choice(["a", "bb"], len(frame))).mask(frame[label] == 7)
    return dd.from_pandas(frame, npartitions=4).shuffle("station")


def sample(label, size):
    cut = shuffled(label).repartition(partition_size=size)
    return set(cut.sample(frac=0.1, random_state=0).compute()[label])


def check():
    with dask.config.set({"scheduler": "sync", "dataframe.shuffle.method": "tasks"}):
        sizes = shuffled("a").memory_usage_per_partition(deep=True).compute().tolist()
        serial = sample("a", max(sizes) - 1)
    with Client(workers=1, dashboard_address=None, progress=False):
        ours = shuffled("b").memory_usage_per_partition(deep=True).compute().tolist()
        try:
            got = sample("b", max(sizes) - 1)
        except GraphError as error:
            if kit.CONTROL or "npartitions=" not in str(error):
                raise
            return kit.say("the draw was refused")
    kit.say(f"the partitions take {ours} bytes, and serially {sizes}")
    return got != serial and f"{len(got - serial)} of {len(got)} rows are not the serial sample's"


if __name__ == "__main__":
    kit.main_with_exit_hooks(check)
