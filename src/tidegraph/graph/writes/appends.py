"""Dask numbers the files that it appends to a Parquet data set after those that it finds.

It counts them when ``to_parquet`` is called. With ``compute=False``, another append may come
between that and the graph's turn. So they are counted again then.
A failed append leaves a gap in the numbers, after which the count leads to names that are in use.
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

    def __init__(self, function: Callable[[int], str], count: int) -> None:
        self._function, self._count = function, count
        self._token = uuid.uuid4().hex
        self.first: int | None = None  # once it has been sent: to compute it again adds no files

    def __call__(self, number: int) -> str:
        return self._function(number)

    def first_free(self, least: int, taken: set[str]) -> int:
        """From where it replaces no file. A function that ignores the number means to."""
        first = number = least
        for _ in range(self._count * (len(taken) + 1)):
            number += 1
            if posixpath.basename(str(self(number - 1))) in taken:
                first = number
            if number == first + self._count:
                return first
        return least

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
        files = found.files
    except FileNotFoundError:
        files = []
    if len(files) > writer.i_offset and (
        writer.write_metadata_file or file_system.exists(posixpath.join(path, "_metadata"))
    ):
        raise GraphError(
            f"files have been added to {path} since to_parquet read its _metadata: "
            "nothing was written, so call to_parquet(append=True) again"
        )
    least, taken = max(len(files), writer.i_offset), set(map(posixpath.basename, files))
    return int(writer.name_function.first_free(least, taken))
