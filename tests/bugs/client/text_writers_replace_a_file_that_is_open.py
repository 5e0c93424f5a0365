"""``to_csv`` and ``to_textfiles`` rename a new file over one that the client has open.

So a ``NamedTemporaryFile`` reads back as empty, and what is written through the handle afterwards is
lost. ``to_netcdf`` looks for such handles, and these do not. With --control each is opened afterwards.
"""

from kit import CONTROL, main_with_exit_hooks

import pathlib
import tempfile

import dask
import dask.bag as db
import dask.dataframe as dd
import pandas as pd

from tidegraph import Client


def program(top):
    frame = dd.from_pandas(pd.DataFrame({"a": range(4)}), 2)
    seen = {}
    with tempfile.NamedTemporaryFile(suffix=".csv", dir=top) as file:
        frame.to_csv(file.name, single_file=True)
        seen["to_csv"] = pathlib.Path(file.name).read_bytes() if CONTROL else file.read()
    with tempfile.NamedTemporaryFile(dir=top) as file:
        db.from_sequence("abc", npartitions=1).to_textfiles([file.name])
        seen["to_textfiles"] = pathlib.Path(file.name).read_bytes() if CONTROL else file.read()
    path = pathlib.Path(top, "report.csv")
    file = None if CONTROL else path.open("a")
    frame.to_csv(str(path), single_file=True)
    with file or path.open("a") as file:
        file.write("total,6\n")
    seen["a line added afterwards"] = path.read_bytes()
    return seen


def check():
    with tempfile.TemporaryDirectory() as top, dask.config.set(scheduler="sync"):
        serial = program(top)
    with tempfile.TemporaryDirectory() as top, Client(n_workers=1, dashboard_address=None):
        got = program(top)
    return [f"{name}: {got[name]}, serially {serial[name]}" for name in got if got[name] != serial[name]]


if __name__ == "__main__":
    main_with_exit_hooks(check)
