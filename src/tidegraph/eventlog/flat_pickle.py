"""Pickle a core breadth first.

Pickle recurses, and a worker's runs and values refer to each other in chains as long as its
queue. So each plain object is first written as an empty shell, and filled in by a later round.
"""

import array
import functools
import pickle
from typing import TYPE_CHECKING, Any, BinaryIO

if TYPE_CHECKING:
    from _typeshed import SupportsWrite


def dump(root: object, file: "SupportsWrite[bytes]") -> None:
    pickler = _Pickler(file)
    pickler.dump(root)
    while True:
        fillings, pickler.owed = pickler.owed, []
        pickler.dump(fillings)
        if not fillings:
            return


def load(file: BinaryIO) -> Any:
    unpickler = pickle.Unpickler(file)
    root = unpickler.load()
    while unpickler.load():
        pass
    return root


class _Filling:
    def __init__(self, shell: object) -> None:
        self._shell = shell

    def __reduce__(self) -> tuple[Any, ...]:
        return _same, (self._shell,), self._shell.__getstate__()


class _Pickler(pickle.Pickler):
    def __init__(self, file: "SupportsWrite[bytes]") -> None:
        super().__init__(file, protocol=5)
        self.owed: list[_Filling] = []

    def reducer_override(self, obj: Any) -> Any:
        kind: type = type(obj)
        if kind is array.array:
            # An array's own way is to copy itself, and pickle keeps every copy until the end.
            return kind, (obj.typecode, pickle.PickleBuffer(obj))
        if _is_plain(kind):
            self.owed.append(_Filling(obj))
            return _shell, (kind,)
        return NotImplemented


@functools.cache
def _is_plain(kind: type) -> bool:
    """Whether an instance can be made, and be a key, before it has its attributes."""
    hooks = ("__new__", "__hash__", "__reduce__", "__reduce_ex__", "__setstate__")
    return all(getattr(kind, name, None) is getattr(object, name, None) for name in hooks)


def _shell(kind: type) -> object:
    return object.__new__(kind)


def _same(shell: object) -> object:
    return shell
