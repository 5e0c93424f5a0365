"""Translate between Dask's keys and the task numbers that logs and cores use."""

import ast
import contextlib
from collections import defaultdict
from collections.abc import Container, Hashable
from typing import Final

import msgspec

from tidegraph.eventlog.reader import Log
from tidegraph.graph.recipes.blobs import NAMES_PER_BLOCK, decode_names, encode_names, names_blob_id

_FIRST_BLOB: Final = names_blob_id(0)
_BLOB_STRIDE: Final = names_blob_id(NAMES_PER_BLOCK) - _FIRST_BLOB


class KeyNames:
    """One graph's keys. A task whose name was not kept goes by its number, as in ``#17``."""

    def __init__(self) -> None:
        self._blobs: dict[int, bytes] = {}
        self._decoded: dict[int, list[Hashable]] = {}

    def add(self, blob: int, piece: bytes) -> None:
        self._blobs[blob] = self._blobs.get(blob, b"") + piece

    def key(self, task: int) -> Hashable:
        blob = names_blob_id(task)
        if blob not in self._decoded:
            self._decoded[blob] = names_in(self._blobs.get(blob, b""))
        keys, index = self._decoded[blob], task % NAMES_PER_BLOCK
        return keys[index] if index < len(keys) else f"#{task}"

    def find(self, text: str) -> int | None:
        search = KeySearch(text)
        for blob, block in self._blobs.items():
            search.look_in(blob, block)
        return search.task


class KeySearch:
    """Looks for the task whose key is ``text``, or is written as ``text`` in Python."""

    def __init__(self, text: str) -> None:
        self.task = int(text[1:]) if text.startswith("#") and text[1:].isdecimal() else None
        self._readings: list[Hashable] = [text]  # the keys that whoever typed it may have meant
        with contextlib.suppress(ValueError, SyntaxError, TypeError, MemoryError, RecursionError):
            self._readings.append(ast.literal_eval(text))
        # A block that holds a key contains its encoding, less the list's header. Few others do.
        self._telltales = [encode_names([key])[1:] for key in self._readings]

    def look_in(self, blob: int, block: bytes) -> None:
        # Decoding two million names takes a second, and a night has a hundred million.
        if self.task is None and any(sign in block for sign in self._telltales):
            names = _all_in(block)
            keys, loads = names[:NAMES_PER_BLOCK], names[NAMES_PER_BLOCK:]
            found = [keys.index(key) for key in self._readings if key in keys]
            for place, own in enumerate(loads):  # which their cone answers for
                if type(own) is tuple and any(key in own for key in self._readings):
                    found.append(place)
            if found:
                self.task = first_task_of(blob) + found[0]


def names_in(block: bytes) -> list[Hashable]:
    return _all_in(block)[:NAMES_PER_BLOCK]


def _all_in(block: bytes) -> list[Hashable]:
    try:
        return decode_names(block)
    except (ValueError, RecursionError):  # never saved, cut short, or forged
        return []


def name_in(block: bytes, task: int) -> Hashable:
    """One task's key from its block, without decoding the others."""
    try:
        name = msgspec.msgpack.decode(block, type=list[msgspec.Raw])[task % NAMES_PER_BLOCK]
        return decode_names(msgspec.msgpack.encode([name]))[0]
    except (ValueError, IndexError, RecursionError):
        return f"#{task}"


def saved_names(log: Log, only: Container[int] | None = None) -> dict[int, KeyNames]:
    """The names in a scheduler's log by graph, in the order of their arrival."""
    names: dict[int, KeyNames] = defaultdict(KeyNames)
    for graph, blob, piece in log.names():
        if only is None or graph in only:
            names[graph].add(blob, piece)
    return dict(names)


def first_task_of(blob: int) -> int:
    return (blob - _FIRST_BLOB) // _BLOB_STRIDE * NAMES_PER_BLOCK
