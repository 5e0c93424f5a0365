"""Dask numbers the files that it appends to a Parquet data set after those that it finds.

It counts them when ``to_parquet`` is called. With ``compute=False``, another append may come
between that and the graph's turn. So they are counted again then.
"""

import posixpath
import uuid
from collections.abc import Callable
from typing import Any

from tidegraph.errors import GraphError
from tidegraph.graph.dask.calls import class_names
from tidegraph.graph.recipes import listings


def usual_name(number: int) -> str:
    return f"part.{number}.parquet"


class Names:
    """An append's ``name_function``, by which its tasks are known."""

    def __init__(self, function: Callable[[int], str]) -> None:
        self._function = function
        self._token = uuid.uuid4().hex
        self.first: int | None = None  # once it has been sent: to compute it again adds no files

    def __call__(self, number: int) -> str:
        return self._function(number)

    def __dask_tokenize__(self) -> str:
        return self._token


def first_number(writer: Any) -> int:
    """What ``to_parquet`` would make it now. Raises ``GraphError`` if that would not do."""
    import pyarrow
    import pyarrow.dataset

    file_system, path = writer.fs, writer.path
    is_arrows = "ArrowFSWrapper" in class_names(file_system)
    listings.forget([file_system])
    try:
        inner = file_system.fs if is_arrows else file_system
        found = pyarrow.dataset.dataset(path, pyarrow.schema([]), "parquet", inner)
        count = len(found.files)
    except FileNotFoundError:
        count = 0
    if count <= writer.i_offset:
        return int(writer.i_offset)
    if writer.write_metadata_file or file_system.exists(posixpath.join(path, "_metadata")):
        raise GraphError(
            f"files have been added to {path} since to_parquet read its _metadata: "
            "nothing was written, so call to_parquet(append=True) again"
        )
    return count
