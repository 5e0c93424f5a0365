"""Find the text in a sent task's code and arguments, so that a retry can tell what it will write.

Pickles are loaded with inert stand-ins for all that they would call. Whatever cannot be read is
passed over, which only makes that retry be refused.
"""

import contextlib
import io
import itertools
import marshal
import pickle
import re
import zlib
from collections.abc import Callable, Iterable
from pathlib import PurePath
from typing import Any, Final, NamedTuple

from tidegraph.graph.recipes import instructions as op
from tidegraph.graph.recipes.interpreter import Blob
from tidegraph.values.codec import decode

_PICKLE: Final = re.compile(rb"\x80\x05\x95")
_RAW_PATH: Final = re.compile(rb"(/(?<![\w.:/]{3}/)[!-~]{3,500})[!-~]*")
_HEAD_BYTES: Final = 4096
_MOST_BYTES: Final = 8 << 20  # of one literal
_MOST_PARTS: Final = 256  # of one container: a long list's paths are mostly on one mount
_MOST_ITEMS: Final = 10_000  # for one task


class _Shared(NamedTuple):
    reference: int


_given: Final[list[Any]] = []  # what is still to be searched


def _keep(*arguments: Any, **named: Any) -> Any:
    _given.extend((*arguments, *named.values()))
    return _Inert


class _Keeping(type):
    __call__ = __setstate__ = __setitem__ = append = extend = add = _keep


class _Inert(metaclass=_Keeping):
    """Stands for any class, function or object, since a call in a pickle may give any of them."""

    __new__ = _keep


class Texts:
    """Of one graph. What an earlier task had too is not found again."""

    def __init__(self, encoded: Callable[[int], Blob]) -> None:
        self._encoded = encoded
        self._references: set[int] = set()

    def of(self, recipe: bytes) -> set[str]:
        found, met = set[str](), dict[int, Any]()
        (pending := _given).clear()
        with contextlib.suppress(Exception):
            pending += self._in_recipe(recipe)
        while len(met) + len(found) < _MOST_ITEMS and pending:
            if issubclass(type(item := pending.pop()), str | PurePath):  # a proxy may be dead
                found.add(str(item))
            elif not issubclass(type(item), int | float) and id(item) not in met:
                met[id(item)] = item
                with contextlib.suppress(Exception):
                    pending += self._parts(item)
        pending.clear()
        return found

    def _in_recipe(self, recipe: bytes) -> list[Any]:
        match marshal.loads(recipe):
            case list([function, *literals]):
                return [_Shared(function), literals]
            case (op.EXPRESSION, body):
                return self._in_expression(body)
            case (op.STORED, reference):
                inner = [self._stored(reference)]
            case (op.REPEATING, (_, only)) | (op.PROTECTED, only):
                inner = [only]
            case (op.SIDES, (_, sides, last)):
                inner = [*(side for _, side in sides), last]
            case (form, body):
                inner = (body if form == op.CHAIN else marshal.loads(zlib.decompress(body)))[1]
        return [item for each in inner for item in self._in_recipe(each)]

    def _in_expression(self, expression: Any) -> list[Any]:
        match expression:
            case list([op.SHARED, int(reference)]):
                return [_Shared(reference)]
            case list([op.ROUTINE, int(reference), *parts]):
                if self._is_new(reference):
                    parts.append(marshal.loads(self._stored(reference)))
            case list([op.CALL_NAMED, _, *parts]) | [*parts]:
                pass
            case _:
                return [expression]
        return [item for part in parts for item in self._in_expression(part)]

    def _stored(self, reference: int) -> Any:
        return decode(self._encoded(reference))

    def _is_new(self, reference: int) -> bool:
        is_new = reference not in self._references
        self._references.add(reference)
        return is_new

    def _parts(self, item: Any) -> Iterable[Any]:
        match item:
            case _Shared(reference):
                return [self._encoded(reference)] if self._is_new(reference) else ()
            case tuple() | list() | set() | frozenset():
                return itertools.islice(item, _MOST_PARTS)
            case dict():  # whose keys are mostly the names of attributes
                keys = list(itertools.islice(item, _MOST_PARTS))
                return *map(item.get, keys), *(x for x in keys if not str(x).isidentifier())
            case bytes() | bytearray() | memoryview() if len(item) < _MOST_BYTES:
                return self._unpickled(item)
        return ()

    def _unpickled(self, data: Blob) -> Iterable[Any]:
        """Several may lie in one blob, behind any header. The rest may be an array's text."""
        end = 0
        while start := _PICKLE.search(data, end):
            file = io.BytesIO(data[start.start() :])
            unpickler = _Unpickler(file, buffers=itertools.repeat(b""))
            unpickler.stand_in = self._stand_in
            yield unpickler.load()
            end = start.start() + file.tell()
        rest = bytes(data[end : end + _HEAD_BYTES]).replace(b"\0\0\0", b"")
        yield from map(bytes.decode, _RAW_PATH.findall(rest))

    def _stand_in(self, module: str, name: str) -> Any:
        if module.startswith("pathlib"):
            return PurePath
        if name == "load_shared" or name == "load_copy":
            return lambda reference, *_: _keep(_Shared(reference))
        if name == "_builtin_type":  # cloudpickle's
            return lambda kind: self._code if kind == "CodeType" else _Inert
        return _Inert

    def _code(self, *fields: Any) -> Any:
        """Neither its file's name nor its variables' are paths that it uses."""
        constants, *_ = (field for field in fields if type(field) is tuple)
        return _keep(constants)


class _Unpickler(pickle.Unpickler):
    stand_in: Callable[[str, str], Any]

    def find_class(self, module: str, name: str) -> Any:
        return self.stand_in(module, name)

    def persistent_load(self, pid: Any) -> Any:
        return pid
