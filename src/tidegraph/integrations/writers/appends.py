"""Dask numbers the files that it appends to a Parquet data set after those that it finds.

It counts them when ``to_parquet`` is called. With ``compute=False``, another append may come
between that and the graph's turn. So they are counted again then.
A failed append leaves a gap in the numbers, after which the count leads to names that are in use.
"""

import contextlib
import io
import itertools
import posixpath
import uuid
from collections.abc import Callable
from typing import Any, Final

from tidegraph.errors import GraphError
from tidegraph.graph.probing import class_names
from tidegraph.integrations.fsspec import listings

_calls: Final = itertools.count()


def usual_name(number: int) -> str:
    return f"part.{number}.parquet"


class Names:
    """An append's ``name_function``, by which its tasks are known."""

    def __init__(self, function: Callable[[int], str], count: int) -> None:
        self._function, self._count = function, count
        self._token = uuid.uuid4().hex
        self.first: int | None = None  # once it has been sent: to compute it again adds no files
        self.is_under_way = False
        self.left: set[str] | None = None  # the files that had its names when it failed
        self._call = next(_calls)

    @property
    def rank(self) -> tuple[bool, int]:
        """Those that have their numbers come first, and then the rest as they were called."""
        return self.first is None, self._call

    def launch(self, first: int) -> None:
        self.first, self.is_under_way = first, True

    def all_from(self, first: int) -> set[str]:
        return {posixpath.basename(str(self(first + at))) for at in range(self._count)}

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


def first_numbers(writers: list[Any]) -> dict[Names, int]:
    """What they would be now, for one graph's appends to one data set. Raises ``GraphError``."""
    firsts: dict[Names, int] = {}
    given: set[str] = set()
    for writer in sorted(writers, key=lambda own: own.name_function.rank):
        names: Names = writer.name_function
        if (first := names.first) is None:
            first = _first_number(writer, given)
        elif names.left is not None:
            _require_own(writer, given)
        firsts[names] = first
        given |= names.all_from(first)
    return firsts


def note_end(writer: Any, *, succeeded: bool) -> None:
    """A failure leaves a gap, which another append may fill before this one is computed again."""
    names: Names = writer.name_function
    if names.is_under_way:
        names.is_under_way, names.left = False, None if succeeded else set()
        if not succeeded:
            with contextlib.suppress(Exception):  # then none of them is known to be its own
                names.left = _with_its_names(writer)


def unsure_of(writer: Any, name: str) -> list[str]:
    """The files of this name that it wrote before it failed, unless another program did."""
    left = writer.name_function.left if isinstance(writer.name_function, Names) else None
    return sorted(path for path in left or () if path.endswith(f"/{name}"))


class Comparison(io.BytesIO):
    """It stands in for such a file, which counts as the append's own only if it is the same."""

    def __init__(self, file_system: Any, path: str) -> None:
        self._file_system, self._path = file_system, path

    def __exit__(self, kind: object, *_: object) -> None:
        if kind is None and self._file_system.cat_file(self._path) != self.getvalue():
            raise FileExistsError(
                f"{self._path} was written while this append first ran, and is not what it would "
                "write now. If that is its own, remove it and compute the append again. If it is "
                "another program's, remove the append's other files and call to_parquet again"
            )


def _require_own(writer: Any, given: set[str]) -> None:
    names = writer.name_function
    names.left &= (found := _with_its_names(writer))
    if others := (found - names.left) or given & names.all_from(names.first):
        leftovers = f"remove its {', '.join(sorted(names.left))}, and " if names.left else ""
        raise GraphError(
            f"nothing was written: since this append failed, another write has taken the name "
            f"{min(others)}. Unless that was its retry, {leftovers}call to_parquet again"
        )


def _with_its_names(writer: Any) -> set[str]:
    """Not by Arrow's reader, which would wait for this very write to end."""
    listings.forget([writer.fs])
    own = writer.name_function.all_from(writer.name_function.first)
    return {path for path in writer.fs.find(writer.path) if posixpath.basename(path) in own}


def _first_number(writer: Any, given: set[str]) -> int:
    path, files = writer.path, _files(writer)
    if (given or len(files) > writer.i_offset) and (
        writer.write_metadata_file or writer.fs.exists(posixpath.join(path, "_metadata"))
    ):
        how = "this graph adds other files" if given else "files have been added"
        raise GraphError(
            f"{how} to {path} since to_parquet read its _metadata: "
            "nothing was written, so call to_parquet(append=True) again"
        )
    least, taken = max(len(files), writer.i_offset), given.union(map(posixpath.basename, files))
    return int(writer.name_function.first_free(least, taken))


def _files(writer: Any) -> list[str]:
    import pyarrow
    import pyarrow.dataset

    listings.forget([writer.fs])
    inner = writer.fs.fs if "ArrowFSWrapper" in class_names(writer.fs) else writer.fs
    try:
        found = pyarrow.dataset.dataset(writer.path, pyarrow.schema([]), "parquet", inner)
    except FileNotFoundError:
        return []
    return list(found.files)
