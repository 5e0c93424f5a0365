"""Encrypted transfers, which leave TLS once it has done the hard part.

TLS cuts a value into records of 16 kB, which only the event loop can handle, and it copies each
several times. So after the handshake, which runs inside TLS, both ends take the bare socket::

    dialer                                        holder
    SECRET frame: 32 random bytes, inside TLS -->
                                              <-- salt: 32 random bytes, in the clear
    sealed frames                             <-> sealed frames

HKDF-SHA256 makes a key for each direction from the two. The secret is as safe as the TLS session
that carried it, and the salt makes the keys new whatever a dialer sends. A salt that is changed on
the way gives keys that open nothing.

A frame's header is one AES-256-GCM record, and its payload, if it has one, is the next. A record's
nonce is its number, which is never sent. So one that is changed, dropped, repeated, moved or
reflected does not open, and the connection ends. A reply that is cut short lacks its ``END``.
Each key is replaced, by hashing it, well before AES-GCM's limit on the bytes under one key.
"""

import asyncio
import secrets
from typing import Final

from tidegraph.net.auth.handshake import Ticket
from tidegraph.net.connections import dial_layers
from tidegraph.net.sockets import duplicate
from tidegraph.net.transfer.frames import FIELDS, FrameReader, Header, Kind, TransferError, header

SECRET_BYTES: Final = 32
_TAG_BYTES: Final = 16
_RECORDS_PER_KEY: Final = 1 << 15  # 2**36 bytes at most, where TLS 1.3 allows 2**38.5


def _derive(secret: bytes, salt: bytes, purpose: bytes) -> bytes:
    # Imported late, here and below, because they are slow to load and only encryption needs them.
    from cryptography.hazmat.primitives.hashes import SHA256
    from cryptography.hazmat.primitives.kdf.hkdf import HKDF

    return HKDF(SHA256(), 32, salt, b"tidegraph transfer, " + purpose).derive(secret)


class _Direction:
    """The records that go one way. One thread at a time may use it."""

    def __init__(self, key: bytes) -> None:
        self._key = key
        self._records = 0

    def _next_nonce(self) -> bytes:
        number, self._records = self._records, self._records + 1
        if not number % _RECORDS_PER_KEY:
            from cryptography.hazmat.primitives.ciphers.aead import AESGCM

            self._cipher = AESGCM(_derive(self._key, b"", b"records"))
            self._key = _derive(self._key, b"", b"next key")
        return number.to_bytes(12, "little")

    def seal(self, plain: bytes | memoryview) -> bytes:
        nonce = self._next_nonce()
        return self._cipher.encrypt(nonce, plain, None)

    def seal_into(self, plain: bytes | memoryview, spare: memoryview) -> memoryview:
        nonce, record = self._next_nonce(), spare[: len(plain) + _TAG_BYTES]
        self._cipher.encrypt_into(nonce, plain, None, record)
        return record

    def open(self, record: memoryview, room: memoryview) -> None:
        from cryptography.exceptions import InvalidTag

        nonce = self._next_nonce()
        try:
            self._cipher.decrypt_into(nonce, record, None, room)
            return
        except InvalidTag:
            pass  # as a context, its frames would hold the room
        raise TransferError("a frame is corrupt, or out of place")


class Sealed:
    """The ``Wrapping`` of one end of an encrypted connection."""

    header_bytes = FIELDS.size + _TAG_BYTES
    tag_bytes = _TAG_BYTES

    def __init__(self, secret: bytes, salt: bytes, *, is_dialer: bool) -> None:
        asking, replying = (_Direction(_derive(secret, salt, x)) for x in (b"dialer", b"holder"))
        self._out, self._in = (asking, replying) if is_dialer else (replying, asking)

    def wrap(
        self,
        kind: Kind,
        payload: bytes | memoryview,
        place: tuple[int, int, int],
        spare: memoryview | None = None,
    ) -> tuple[bytes, bytes | memoryview]:
        out = self._out
        head = out.seal(FIELDS.pack(kind, *place, len(payload), 0))
        if not payload:
            return head, b""
        return head, out.seal(payload) if spare is None else out.seal_into(payload, spare)

    def open_header(self, wire: memoryview) -> memoryview:
        self._in.open(wire, fields := memoryview(bytearray(FIELDS.size)))
        return fields

    def open_payload(self, head: Header, wire: memoryview, room: memoryview) -> None:
        if head.length:
            self._in.open(wire, room)


async def dial_sealed(address: str, ticket: Ticket, end: FrameReader, timeout: float) -> None:
    """Like ``dial``, for a ticket with TLS. The caller bounds the wait for the salt."""
    loop, secret = asyncio.get_running_loop(), secrets.token_bytes(SECRET_BYTES)
    _, secure, plain = await dial_layers(address, ticket, lambda _: asyncio.Protocol(), timeout)
    sock, salt = None, b""
    try:
        try:
            sock = duplicate(plain)
            plain.pause_reading()  # what comes next is not for TLS
            secure.write(header(Kind.SECRET, secret) + secret)
            while len(salt) < SECRET_BYTES:
                if not (more := await loop.sock_recv(sock, SECRET_BYTES - len(salt))):
                    raise TransferError("the connection closed before keys were agreed")
                salt += more
        finally:
            plain.abort()
        end.wrapping = Sealed(secret, salt, is_dialer=True)
    except BaseException:
        if sock is not None:
            loop.remove_reader(sock)
            sock.close()
        raise
    await loop.connect_accepted_socket(lambda: end, sock)


def answer_secret(secret: bytes) -> tuple[Sealed, bytes]:
    """The holder's wrapping, and the salt that it must send."""
    salt = secrets.token_bytes(SECRET_BYTES)
    return Sealed(secret, salt, is_dialer=False), salt
