"""Translate between Dask's keys and the task numbers that logs and cores use."""

import ast
from collections import defaultdict
from collections.abc import Hashable
from typing import Final

from tidegraph.eventlog.reader import Log
from tidegraph.graph.blobs import NAMES_PER_BLOCK, decode_names, encode_names, names_blob_id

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
            self._decoded[blob] = self._decode(blob)
        keys, index = self._decoded[blob], task % NAMES_PER_BLOCK
        return keys[index] if index < len(keys) else f"#{task}"

    def find(self, text: str) -> int | None:
        """The task whose key is ``text``, or is written as ``text`` in Python."""
        if text.startswith("#") and text[1:].isdecimal():
            return int(text[1:])
        readings = readings_of(text)
        telltales = [telltale(key) for key in readings]
        for blob, data in self._blobs.items():
            # Decoding two million names takes a second, and a night has a hundred million.
            if any(sign in data for sign in telltales):
                keys = self._decode(blob)
                for key in readings:
                    if key in keys:
                        return first_task_of(blob) + keys.index(key)
        return None

    def _decode(self, blob: int) -> list[Hashable]:
        try:
            return decode_names(self._blobs[blob])
        except (KeyError, ValueError):  # never saved, or cut short
            return []


def saved_names(log: Log, only: int | None = None) -> dict[int, KeyNames]:
    """The names in a scheduler's log by graph, in the order of their arrival."""
    names: dict[int, KeyNames] = defaultdict(KeyNames)
    for graph, blob, piece in log.names():
        if only in (None, graph):
            names[graph].add(blob, piece)
    return dict(names)


def first_task_of(blob: int) -> int:
    return (blob - _FIRST_BLOB) // _BLOB_STRIDE * NAMES_PER_BLOCK


def readings_of(text: str) -> list[Hashable]:
    """The keys that someone who typed this may have meant."""
    try:
        return [text, ast.literal_eval(text)]
    except (ValueError, SyntaxError, TypeError, MemoryError, RecursionError):
        return [text]


def telltale(key: Hashable) -> bytes:
    """Bytes that any block which holds this key must contain, and few others do."""
    return encode_names([key])[1:]  # less the list's header
