"""Change what ``getdents64`` gives a rerun, so that it lists a folder as its ``veils`` have it."""

import contextlib
import functools
import os
import stat
import struct
from collections.abc import Callable
from typing import Final

from tidegraph.runtime.executor.recorder.drafts import Drafts
from tidegraph.runtime.executor.recorder.tracing import Stop, Tracer

_HEAD: Final = struct.Struct("QqHB")  # of an entry: its inode, the next one's place, length, type
_DOT: Final = b"\4.\0"  # a type and a name that every reader of a listing passes over
_WORD: Final = 0xFFFFFFFF


class Listings:
    def __init__(self, drafts: Drafts, tracer: Tracer) -> None:
        self._drafts, self._veil, self._tracer = drafts, drafts.veil, tracer
        self._unlisted: dict[tuple[bytes, int], list[bytes]] = {}  # by folder and descriptor

    def begin(self, stop: Stop) -> Callable[[int], None] | None:
        """Gives what to do with the call's result."""
        names = stop.thread, (descriptor := stop.arguments[0] & _WORD)
        with contextlib.suppress(OSError):
            if self._veil.names.get(folder := os.readlink(b"/proc/%d/fd/%d" % names)):
                with open(b"/proc/%d/fdinfo/%d" % names, "rb") as file:
                    if file.readline().split() == [b"pos:", b"0"]:
                        absent = [x for x in self._veil.within(folder) if not os.path.lexists(x)]
                        self._unlisted[folder, descriptor] = absent
                return functools.partial(self._change, stop, folder, descriptor)
        return None

    def _change(self, stop: Stop, folder: bytes, descriptor: int, size: int) -> None:
        """The names that only the run has come first, as they did for a lost run that took one."""
        if size < 0:
            return
        address, room = stop.arguments[1], stop.arguments[2] & _WORD
        with contextlib.suppress(OSError):  # it has been killed
            data = self._hide(folder, bytearray(self._tracer.read(stop.thread, address, size)))
            paths = self._unlisted.get((folder, descriptor), [])
            while paths and len(data) + len(entry := self._entry(paths[-1])) <= room:
                data[:0] = entry
                paths.pop()
            self._tracer.write(stop.thread, address, bytes(data))
            self._tracer.answer(stop, len(data))

    def _hide(self, folder: bytes, data: bytearray) -> bytearray:
        """If it may see none of these names, one becomes a dot, since nothing would be the end."""
        at, shown, entry = 0, bytearray(), bytearray()
        while at < len(data):
            entry = data[at : at + _HEAD.unpack_from(data, at)[2]]
            path = folder + b"/" + bytes(entry[_HEAD.size :]).partition(b"\0")[0]
            if path in self._veil.files:
                self._drafts.check(path)
            file = self._veil.files.get(path)
            if (
                not file
                or (file.is_superseded and file.is_in_place)
                or os.path.lexists(self._veil.at(path))
            ):
                shown += entry
            at += len(entry)
        if entry:
            entry[_HEAD.size - 1 : _HEAD.size - 1 + len(_DOT)] = _DOT
        return shown or entry

    def _entry(self, path: bytes) -> bytes:
        if path not in self._veil.files or not os.path.lexists(place := self._veil.at(path)):
            return b""
        found, name = os.lstat(place), os.path.basename(path)
        size = (_HEAD.size + len(name) + 8) & ~7
        head = _HEAD.pack(found.st_ino, 0, size, stat.S_IFMT(found.st_mode) >> 12)
        return (head + name).ljust(size, b"\0")
