"""Serve a worker's values to whoever has authenticated on its port.

A reply goes out a piece at a time and only as fast as the peer reads, so a connection costs a
megabyte or two whatever was asked for. Large values are read and sent by ``porters``.
"""

import asyncio
import os
import socket
import time
from collections.abc import Callable, Iterable, Mapping
from typing import Final, NamedTuple, Protocol

import msgspec

from tidegraph.net.sockets import duplicate
from tidegraph.net.transfer.frames import (
    MOST_VALUES,
    FrameReader,
    Header,
    Kind,
    Request,
    Shared,
    TransferError,
)
from tidegraph.net.transfer.packing import Packer, SpareCores
from tidegraph.net.transfer.porters import HEAVY, Loan, Porter, lend
from tidegraph.net.transfer.sealing import SECRET_BYTES, answer_secret
from tidegraph.protocol.control import Slice
from tidegraph.protocol.wire import MISSING, PIECE_BYTES
from tidegraph.values.segments import LARGE, Segment, Stored

_VALUES_PER_READ: Final = 4096
_LONGEST_REQUEST: Final = 9 * MOST_VALUES + 1024  # of an analyst's, which names no bundle
_WATCH_SECONDS: Final = 0.25
_DISK_PATIENCE: Final = 30.0  # after this a stuck disk is allowed to look like a dead holder
_READER_PATIENCE: Final = 60.0

_decode_request: Final = msgspec.msgpack.Decoder(Request).decode


class Source(NamedTuple):
    """A value as another thread may read it.

    ``pieces`` takes an offset and room for one piece, and gives the pieces from there on, each
    good until the next. It stops early rather than wait for a disk, or if the value has moved.
    """

    size: int
    pieces: Callable[[int, memoryview], Iterable[memoryview]]


class Holdings(Protocol):
    """What one incarnation has to offer."""

    epoch: int
    worker: int
    machine: str  # empty if it does not share memory
    bytes_sent: int  # before packing
    spare_cores: SpareCores

    @property
    def memory(self) -> Mapping[int, Stored]: ...

    async def readable(self, values: list[int], reader: str) -> list[int]:
        """Those of the values that this analyst may have."""

    async def read(self, values: list[int], offset: int) -> list[tuple[int, memoryview]]:
        """The size and bytes of the first few values, from memory or disk, for one piece.

        Only a value that is answered alone can be cut short, and ``offset`` continues it.
        """

    async def read_bundle(self, bundle: Slice, offset: int) -> list[tuple[int, memoryview]]:
        """Likewise for one bundle."""

    async def source(self, value: int, bundle: Slice | None) -> Source | None:
        """Of the bundle if there is one, or else the value. None leaves it to those two."""


class Holder(Protocol):
    @property
    def holdings(self) -> Holdings | None:
        """Nothing between one incarnation and the next."""


class TransferServer(FrameReader):
    """One authenticated connection. ``reader`` names an analyst, or is empty for full access."""

    def __init__(
        self, holder: Holder, reader: str = "", moved: Callable[[socket.socket], object] = id
    ) -> None:
        """``moved`` is given the connection's new descriptor, when it leaves TLS."""
        super().__init__()
        self._holder = holder
        self._reader = reader
        self._moved = moved
        self._transport: asyncio.Transport | None = None
        self._is_tls = self._hung_up = False
        self._leaving: tuple[socket.socket, bytes] | None = None  # TLS, with this secret
        self._loan: Loan[int] | None = None
        self._packer = Packer()
        self._may_pack = self._was_heavy = False  # the latest reply
        self._replying: asyncio.Task[None] | None = None
        self._writable = asyncio.Event()
        self._writable.set()
        self._quiet = 0.0
        self._asked_at = time.monotonic() if reader else 0.0

    @property
    def is_open(self) -> bool:
        return self._transport is not None and not self._transport.is_closing()

    @property
    def idle_since(self) -> float:
        """0 if it is busy, or may be the scheduler's, which never asks and must not be closed."""
        busy = self._replying or not self._transport or self._transport.get_write_buffer_size()
        return 0.0 if busy else self._asked_at

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = self.take_over(transport)
        self._is_tls = transport.get_extra_info("sslcontext") is not None
        if self._hung_up:
            self.hang_up()
        elif not self._is_tls:
            self._transport.set_write_buffer_limits(0)  # a porter's bytes must not overtake ours

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None  # or its TLS buffers would be in a cycle, and wait for a collection
        leaving, self._leaving = self._leaving, None
        if leaving is not None:
            self._resuming = asyncio.ensure_future(self._resume_sealed(*leaving))
            return
        self.hang_up()
        if self._replying is not None:
            self._replying.cancel()

    async def _resume_sealed(self, sock: socket.socket, secret: bytes) -> None:
        self.wrapping, salt = answer_secret(secret)
        self._moved(sock)
        try:
            await asyncio.get_running_loop().connect_accepted_socket(lambda: self, sock)
        except OSError:
            sock.close()
        self._write(salt)

    def pause_writing(self) -> None:
        self._writable.clear()

    def resume_writing(self) -> None:
        self._writable.set()

    def hang_up(self) -> None:
        self._hung_up = True
        if self._loan is not None:
            self._loan.break_off()
        if self._transport is not None:
            self._transport.abort()

    def fail(self, error: TransferError) -> None:
        self.hang_up()

    def room_for(self, head: Header) -> memoryview:
        if self._reader and head.length > _LONGEST_REQUEST:
            raise TransferError("a request is too long")
        return super().room_for(head)

    def frame_received(self, head: Header, payload: memoryview) -> None:
        if self._is_tls:
            self._leave_tls(head, bytes(payload))
            return
        if head.kind != Kind.REQUEST or self._replying is not None:
            raise TransferError("only one request may be open at a time")
        request = _decode_request(payload)
        if len(request.values) > MOST_VALUES:
            raise TransferError("a request is too long")
        holdings, self._asked_at = self._holder.holdings, time.monotonic()
        if holdings is None or (request.epoch, request.worker) != (holdings.epoch, holdings.worker):
            self._write(self.wrapped(Kind.WRONG_HOLDER))
            return
        values, bundle = request.values, request.slice
        share = request.machine == holdings.machine != ""
        if not self._was_heavy:
            self._packer.pace.skip()
        self._may_pack, self._was_heavy = request.unpacks and not (share or self._reader), False
        if self._reader:
            self._replying = asyncio.ensure_future(self._reply_to_analyst(holdings, values, share))
            self._watch(self._replying)
            return
        # A bundle's name is the requester's own, and may be that of another bundle here.
        at_once, later = (b"", values) if bundle else self._at_once(holdings, values, share)
        if later or not self._writable.is_set():
            self._write(at_once)
            self._replying = asyncio.ensure_future(self._reply(holdings, later, bundle))
            self._watch(self._replying)
        else:
            self._write(at_once + self.wrapped(Kind.END))

    def _leave_tls(self, head: Header, secret: bytes) -> None:
        if (head.kind, head.length) != (Kind.SECRET, SECRET_BYTES) or not self.is_open:
            raise TransferError("an encrypted connection must begin by agreeing on keys")
        assert self._transport is not None
        self._leaving = duplicate(self._transport), secret
        self._transport.abort()

    def _write(self, *parts: bytes | memoryview) -> None:
        if parts[0] and self._transport is not None and not self._transport.is_closing():
            self._transport.writelines(parts)

    async def _reply_to_analyst(self, holdings: Holdings, values: list[int], share: bool) -> None:
        values = await holdings.readable(values, self._reader)
        await self._writable.wait()
        at_once, later = self._at_once(holdings, values, share)
        self._write(at_once)
        await self._reply(holdings, later, None)

    async def _reply(self, holdings: Holdings, values: list[int], bundle: Slice | None) -> None:
        index = offset = 0
        try:
            await self._writable.wait()
            while index < len(values):
                if source := await holdings.source(values[index], bundle):
                    offset = await self._send_by_porter(holdings, values[index], source, offset)
                if source and 0 < offset == source.size:
                    ended, offset = 1, 0
                else:
                    asked = values[index : index + _VALUES_PER_READ]
                    ended, offset = await self._send_piece(holdings, asked, bundle, offset)
                index += ended
                self._quiet = 0
                if index < len(values):
                    await asyncio.sleep(0)
                    await self._writable.wait()
        except (OSError, MemoryError):
            self.hang_up()
        except Exception:
            self.hang_up()  # on loan, it would not even notice that its peer had gone
            raise
        self._replying = None
        self._write(self.wrapped(Kind.END))

    async def _send_piece(
        self, holdings: Holdings, asked: list[int], bundle: Slice | None, offset: int
    ) -> tuple[int, int]:
        """Gives how many of the values have been dealt with, and the offset in the next."""
        if bundle is None:
            parts = await holdings.read(asked, offset)
        else:
            parts = await holdings.read_bundle(bundle, offset)
        small, ended = {}, 0
        for value, (size, data) in zip(asked, parts, strict=False):
            if await self._send_by_porter(holdings, value, _only(size, data), offset) == offset:
                if size >= LARGE:
                    self._write(*self.wrapping.wrap(Kind.PIECE, data, (value, size, offset)))
                elif size != MISSING:
                    small[value] = data
                holdings.bytes_sent += len(data)
            offset += len(data)
            if offset >= size:
                ended, offset = ended + 1, 0
        if small:
            self._write(self.wrapped(Kind.SMALL, small))
        return ended, offset

    async def _send_by_porter(
        self, holdings: Holdings, value: int, source: Source, start: int
    ) -> int:
        """Gives the offset that was reached, which is ``start`` if the loop must do it."""

        def send(porter: Porter) -> int:
            offset, cores = start, holdings.spare_cores if self._may_pack else None
            for piece in source.pieces(start, porter.plain):
                place, length = (value, source.size, offset), len(piece)
                holdings.bytes_sent += length
                packed = self._packer.packed(piece, porter.sock, cores) if cores else None
                kind = Kind.PACKED if packed else Kind.PIECE
                porter.send(*self.wrapping.wrap(kind, packed or piece, place, porter.wire))
                offset, self._quiet = offset + length, 0
            return offset

        transport = self._transport
        if source.size - start < HEAVY or transport is None or transport.get_write_buffer_size():
            return start
        if (loan := lend(transport, send)) is None:
            return start
        self._loan, self._was_heavy = loan, self._may_pack
        reached = await loan.returned  # or else the connection ends
        self._loan = None
        if self.is_open:
            transport.resume_reading()
        return reached

    def _watch(self, replying: asyncio.Task[None]) -> None:
        if self._replying is not replying or replying.done():
            return
        if self._quiet > _READER_PATIENCE:
            self.hang_up()
            return
        if 0 < self._quiet < _DISK_PATIENCE and self._writable.is_set() and self._loan is None:
            self._write(self.wrapped(Kind.WAIT))
        self._quiet += _WATCH_SECONDS
        asyncio.get_running_loop().call_later(_WATCH_SECONDS, self._watch, replying)

    def _at_once(
        self, holdings: Holdings, values: list[int], share: bool
    ) -> tuple[bytes, list[int]]:
        """Frames for what is small or can be shared, and the values that are left."""
        small: dict[int, bytes | bytearray] = {}
        shared, later = [], []
        memory, room = holdings.memory, PIECE_BYTES
        for value in values:
            stored = memory.get(value)
            if isinstance(stored, Segment):
                if share:
                    shared.append((value, stored.fd, stored.size, os.fstat(stored.fd).st_ino))
                else:
                    later.append(value)
            elif stored is not None and room > 0 and len(stored) < LARGE:
                small[value] = stored
                room -= len(stored)
            else:
                later.append(value)
        holdings.bytes_sent += PIECE_BYTES - room
        frames = self.wrapped(Kind.SMALL, small) if small else b""
        if shared:
            frames += self.wrapped(Kind.SHARED, Shared(os.getpid(), shared))
        return frames, later


def _only(size: int, piece: memoryview) -> Source:
    return Source(size, lambda *_: [piece])
