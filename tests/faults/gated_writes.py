"""Dask's own CSV writer, which returns a path, held up in the middle of each file."""

import dask
import dask.dataframe as dd
import pandas as pd


class _Cell:
    def __init__(self, diary, gate):
        self._diary, self._gate = diary, gate

    def __str__(self):
        return self._diary.wait(self._gate, "written")


def gated_writes(diary, *gates):
    """A delayed write for each gate."""
    with dask.config.set({"dataframe.convert-string": False}):
        table = pd.DataFrame({"cell": [_Cell(diary, gate) for gate in gates]})
        frame = dd.from_pandas(table, npartitions=len(gates))
        return frame.to_csv(str(diary.folder / "written" / "*.csv"), compute=False)
