"""Mutual challenge and response, which opens every connection on every port.

::

    dialer                                       listener
    magic, version, nonce, principal     -->
                                         <--     magic, version, nonce
    proof                                -->
                                         <--     accepted?, identity, proof

A proof is an HMAC of everything said so far, so a recording is worthless. But whoever takes a port
that the cluster has left could relay a live one. Under TLS that gains nothing. Without it, on
loopback, the dialer's proof also covers its ``Route``, which no other connection has. Every
message has a fixed size, and the first two will keep theirs in later versions, so that any two
versions can refuse each other clearly. Afterwards the dialer speaks first.

Each side is a generator that yields what to send and how many bytes to receive, and is sent
those bytes. ``connections`` drives them.
"""

import hmac
import secrets
import ssl
import struct
from collections.abc import Callable, Generator
from dataclasses import dataclass, field
from typing import Final, NamedTuple, TypeVar

from tidegraph.net.auth.credentials import PRINCIPAL_BYTES, Principal
from tidegraph.net.failures import HandshakeError, Rejected
from tidegraph.protocol.names import PROTOCOL_VERSION

TIMEOUT: Final = 10.0
"""Seconds for a whole handshake, TLS included."""

_MAGIC = b"tidegrph"
_OPENING = struct.Struct("<8sI32s")
_VERDICT = struct.Struct("<?QQ")
_PROOF_BYTES = 32

_T = TypeVar("_T")
Exchange = Generator[tuple[bytes, int], bytes, _T]


class Identity(NamedTuple):
    """Who answers at a port. A dialer must check it: addresses are reused, incarnations never."""

    epoch: int = 0  # 0 at a worker that has not joined
    worker: int = 0  # 0 at the scheduler


class Route(NamedTuple):
    """What a dialer's proof is good for. With neither, it is good for any connection."""

    ends: str = ""  # the addresses of the two sockets, the dialer's first
    address: str = ""  # that it dialed, which is all that a proxy leaves the same


ANY_ROUTE: Final = Route()


@dataclass(frozen=True)
class Ticket:
    """What a dialer needs to get in at one kind of port."""

    principal: Principal
    key: bytes = field(repr=False)
    tls: ssl.SSLContext | None
    home: str | None = (
        None  # the listener's own address, if any other is a proxy that its holder chose
    )


@dataclass(frozen=True)
class Door:
    """What a listener needs to check a ticket. ``key_of`` gives None to refuse a principal."""

    key_of: Callable[[Principal], bytes | None]
    identity: Callable[[], Identity]
    tls: ssl.SSLContext | None
    alias: str = ""  # the address of a proxy in front of it, which it advertises


def knock(
    ticket: Ticket, version: int = PROTOCOL_VERSION, route: Route = ANY_ROUTE
) -> Exchange[Identity]:
    """The dialer's side."""
    greeting = _opening(version) + ticket.principal.pack()
    challenge = yield greeting, _OPENING.size
    magic, their_version, _ = _OPENING.unpack(challenge)
    if magic != _MAGIC:
        raise HandshakeError("the other end is not Tidegraph")
    if their_version != version:
        raise _mismatch(version, their_version)

    said = greeting + challenge
    reply = yield b"".join(_halves(ticket.key, said, route)), _VERDICT.size + _PROOF_BYTES
    verdict, proof = reply[: _VERDICT.size], reply[_VERDICT.size :]
    accepted, epoch, worker = _VERDICT.unpack(verdict)
    if not accepted:
        hint = ", or came through a proxy or a tunnel, which needs --tls" if route.ends else ""
        raise Rejected("the credentials were refused: they are wrong, or have been revoked" + hint)
    if not hmac.compare_digest(proof, _proof(ticket.key, b"listener", said + verdict)):
        raise Rejected("the other end could not prove that it belongs to this cluster")
    return Identity(epoch, worker)


def answer(door: Door, ends: str = "") -> Exchange[Principal]:
    """The listener's side."""
    if (yield b"", len(_MAGIC)) != _MAGIC:
        raise HandshakeError("the other end is not Tidegraph")
    greeting = _MAGIC + (yield b"", _OPENING.size + PRINCIPAL_BYTES - len(_MAGIC))
    _, version, _ = _OPENING.unpack_from(greeting)
    challenge = _opening(PROTOCOL_VERSION)
    if version != PROTOCOL_VERSION:
        yield challenge, 0
        raise _mismatch(PROTOCOL_VERSION, version)
    try:
        principal = Principal.unpack(greeting[_OPENING.size :])
    except ValueError:
        raise HandshakeError("malformed principal") from None

    said = greeting + challenge
    proof = yield challenge, _PROOF_BYTES
    key = door.key_of(principal)
    if key is None or not _is_proof(proof, key, said, Route(ends, door.alias)):
        yield bytes(_VERDICT.size + _PROOF_BYTES), 0
        raise Rejected(f"wrong or revoked credentials for {principal}, or relayed ones")
    verdict = _VERDICT.pack(True, *door.identity())
    yield verdict + _proof(key, b"listener", said + verdict), 0
    return principal


def _opening(version: int) -> bytes:
    return _OPENING.pack(_MAGIC, version, secrets.token_bytes(32))


def _proof(key: bytes, speaker: bytes, said: bytes) -> bytes:
    return hmac.digest(key, speaker + said, "sha256")


def _halves(key: bytes, said: bytes, route: Route) -> list[bytes]:
    half = _PROOF_BYTES // 2
    parts = zip((b"dialer ends", b"dialer address"), route, strict=True)
    return [_proof(key, speaker, said + part.encode())[:half] for speaker, part in parts]


def _is_proof(proof: bytes, key: bytes, said: bytes, route: Route) -> bool:
    """Either half will do. Only a dialer that is bound to no route proves an empty one."""
    given = proof[: _PROOF_BYTES // 2], proof[_PROOF_BYTES // 2 :]
    return any(
        any(map(hmac.compare_digest, given, _halves(key, said, each)))
        for each in (route, ANY_ROUTE)
    )


def _mismatch(ours: int, theirs: int) -> Rejected:
    return Rejected(
        f"protocol version {ours} here but {theirs} at the other end: "
        "install the same release of Tidegraph on both"
    )
