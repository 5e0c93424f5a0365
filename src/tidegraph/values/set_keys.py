"""Send equal keys to one partition, though some hold sets that a client made.

Dask picks a key's partition from its text or its pickle, which show a set's order. Serially, sets
that are built alike have one order. But a client with another hash seed gives its sets of text
another order than tasks give theirs, and how it built them cannot be told. So for such a client,
all those sets are built anew from their sorted members before they are hashed.
"""

import contextlib
import io
import pickle
import sys
import types
from collections.abc import Iterator
from numbers import Number
from typing import Any, Final

from tidegraph.values.codec import ATOMS

HASHES_AS_EXECUTORS: Final = not sys.flags.hash_randomization


def settled(key: Any) -> Any:
    """The key, or a copy in which the order of each set depends only on its members."""
    if type(key) in ATOMS or (type(key) is tuple and ATOMS.issuperset(map(type, key))):
        return key
    if isinstance(key, frozenset):
        return _settled_set(key)
    file = io.BytesIO()
    pickler = _Pickler(file)
    try:
        pickler.dump(key)
    except Exception:  # then it has come from no client
        return key
    if not any(isinstance(kept, frozenset) for kept in pickler.kept):
        return key
    file.seek(0)
    return _Unpickler(file, pickler.kept).load()


def _settled_set(members: frozenset[Any]) -> Any:
    if all(isinstance(member, Number) for member in members):
        return members
    ordered = sorted(map(settled, members), key=repr)
    return tuple(ordered) if any(map(_hashes_by_address, members)) else frozenset(ordered)


def _hashes_by_address(member: Any) -> bool:
    if isinstance(member, tuple | frozenset):
        return any(map(_hashes_by_address, member))
    kind: Any = type(member)
    return member is None or kind.__hash__ is object.__hash__


class _Pickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file, 5)
        self.kept: list[Any] = []

    def persistent_id(self, obj: Any) -> int | None:
        if not isinstance(obj, frozenset | type | types.FunctionType):
            return None
        self.kept.append(obj)
        return len(self.kept) - 1


class _Unpickler(pickle.Unpickler):
    def __init__(self, file: io.BytesIO, kept: list[Any]) -> None:
        super().__init__(file)
        self._kept = kept

    def persistent_load(self, pid: int) -> Any:
        kept = self._kept[pid]
        return _settled_set(kept) if isinstance(kept, frozenset) else kept


@contextlib.contextmanager
def settling(dataframes: Any) -> Iterator[None]:
    """Have Dask's dataframes settle their keys before they hash them."""
    original = dataframes.backends.hash_object_pandas
    by_type = dataframes.dispatch.hash_object_dispatch._lookup

    def hash_settled(keys: Any, *arguments: Any, **keywords: Any) -> Any:
        return original(_settled_columns(keys), *arguments, **keywords)

    by_type.update({kind: hash_settled for kind, own in by_type.items() if own is original})
    try:
        yield
    finally:
        by_type.update({kind: original for kind, own in by_type.items() if own is hash_settled})


def _settled_columns(keys: Any) -> Any:
    pandas = sys.modules["pandas"]
    if isinstance(keys, pandas.MultiIndex):
        return keys.set_levels(list(map(_settled_columns, keys.levels)), verify_integrity=False)
    if isinstance(keys, pandas.DataFrame):
        keys = keys.copy(deep=False)
        for place, dtype in enumerate(keys.dtypes):
            if dtype.kind == "O":
                column = keys.iloc[:, place]
                if (new := _settled_columns(column)) is not column:
                    keys.isetitem(place, new)
        return keys
    is_coded = isinstance(keys.dtype, pandas.CategoricalDtype)
    values = keys.dtype.categories if is_coded else keys
    if values.dtype != object or not pandas.api.types.infer_dtype(values).startswith("mixed"):
        return keys
    made = sys.modules["numpy"].fromiter(map(settled, values), object, len(values))
    if is_coded:
        made = keys.array.rename_categories(pandas.Index(made, object, tupleize_cols=False))
    if isinstance(keys, pandas.Index):
        return pandas.Index(made, made.dtype, name=keys.name, tupleize_cols=False)
    return pandas.Series(made, keys.index, made.dtype, keys.name)
