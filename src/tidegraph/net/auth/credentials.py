"""Who a connection speaks for, and the keys that prove it.

Every key derives from the administrator's, so nobody keeps a table of secrets::

    administrator's key --+--> a worker's or an analyst's key, for the scheduler's port
                          +--> the peer key, for workers' ports --> an analyst's peer key

Workers hold the peer key, so they can check an analyst without asking the scheduler. It opens
nothing at the scheduler, where a worker therefore cannot pass for anyone else.

Each key for the scheduler's port also gives a token for its HTTP port, which can only look.
"""

import enum
import hmac
import re
import secrets
import struct
from collections.abc import Callable
from typing import Final, Self

import msgspec

NAME_BYTES: Final = 64
_PRINCIPAL = struct.Struct(f"<BQ{NAME_BYTES}s")
PRINCIPAL_BYTES: Final = _PRINCIPAL.size
_TOKEN = re.compile(rf"([13])-([0-9a-f]{{1,16}})-([!-~]{{0,{NAME_BYTES}}})-[0-9a-f]{{32}}")


class Role(enum.IntEnum):
    ADMIN = 1  # may do anything, which includes joining as a worker
    WORKER = 2
    ANALYST = 3


class Principal(msgspec.Struct, frozen=True):
    role: Role
    name: str = ""
    serial: int = 0  # tells a reissued credential from a revoked one of the same name

    @property
    def id(self) -> str:
        return f"{self.name}#{self.serial}"

    def may_read(self, owner: str) -> bool:
        """Whether it may have the values of a graph whose ``Preamble`` names this owner."""
        return self.role is not Role.ANALYST or self.id == owner

    def may_watch(self, user: str) -> bool:
        """Whether it may list, explain and cancel the graphs that run on this user's share."""
        return self.role is Role.ADMIN or (self.role is Role.ANALYST and self.name == user)

    def succeeds(self, owner: str) -> bool:
        """Whether this is the ``id`` of a revoked analyst who had the same name."""
        return self.role is Role.ANALYST and owner != self.id and owner.startswith(f"{self.name}#")

    def pack(self) -> bytes:
        return _PRINCIPAL.pack(self.role, self.serial, self.name.encode())

    @classmethod
    def unpack(cls, packed: bytes) -> Self:
        role, serial, name = _PRINCIPAL.unpack(packed)
        return cls(Role(role), name.rstrip(b"\0").decode(), serial)


ADMIN: Final = Principal(Role.ADMIN)
WORKER: Final = Principal(Role.WORKER)


class Credential(msgspec.Struct, frozen=True):
    principal: Principal
    key: bytes
    peer_key: bytes

    def __repr__(self) -> str:
        return f"Credential({self.principal}, keys hidden)"

    @classmethod
    def generate(cls) -> Self:
        """The administrator's credential for a new cluster."""
        key = secrets.token_bytes(32)
        return cls(ADMIN, key, _derive(key, b"peers"))

    def issue(self, principal: Principal) -> "Credential":
        """The credential that this one, an administrator's, implies for ``principal``."""
        assert self.principal == ADMIN
        if principal == ADMIN:
            return self
        return Credential(
            principal, _derive(self.key, principal.pack()), self.peer_key_of(principal)
        )

    def peer_key_of(self, principal: Principal) -> bytes:
        """The key that ``principal`` must prove at the port of a worker with this credential."""
        if principal.role is Role.ANALYST:
            return _derive(self.peer_key, principal.pack())
        return self.peer_key


def http_token(principal: Principal, key: bytes) -> str:
    proof = _derive(key, b"http")[:16].hex()
    return f"{principal.role:d}-{principal.serial:x}-{principal.name}-{proof}"


def bearer_of(token: str, key_of: Callable[[Principal], bytes | None]) -> Principal | None:
    """Whose token this is. A worker has none, since any task can read a worker's key."""
    if (match := _TOKEN.fullmatch(token)) is None:
        return None
    principal = Principal(Role(int(match[1])), match[3], int(match[2], 16))
    key = key_of(principal)
    return principal if key and hmac.compare_digest(token, http_token(principal, key)) else None


def _derive(key: bytes, purpose: bytes) -> bytes:
    return hmac.digest(key, purpose, "sha256")
