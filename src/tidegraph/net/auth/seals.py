"""What a cluster's stored data is named and signed by. It outlasts a change of credentials.

None of it opens a port, except the peer key that is current.
"""

import hashlib
import hmac
from typing import Self

import msgspec

from tidegraph.net.auth.credentials import Credential


class Seals(msgspec.Struct, frozen=True):
    """The first key of each kind signs, and the rest only check. A worker has only the packs'."""

    packs: tuple[bytes, ...]
    shelves: tuple[bytes, ...] = ()
    state_name: str = ""
    storage_name: str = ""
    renewed: int = 0  # the epoch from which the first keys have signed

    def __repr__(self) -> str:
        return f"Seals({self.state_name}, keys hidden)"

    @classmethod
    def of(cls, credential: Credential) -> Self:
        state, storage = (
            hashlib.blake2b(credential.key, digest_size=8, person=person).hexdigest()
            for person in (b"state", b"checkpoints")
        )
        shelves = hmac.digest(credential.key, b"shelves", "sha256")
        return cls((credential.peer_key,), (shelves,), state, storage)

    def after(self, former: Self, epoch: int) -> Self:
        packs = tuple(dict.fromkeys(self.packs + former.packs))
        shelves = tuple(dict.fromkeys(self.shelves + former.shelves))
        return msgspec.structs.replace(former, packs=packs, shelves=shelves, renewed=epoch)

    def without_former_keys(self) -> Self:
        return msgspec.structs.replace(self, packs=self.packs[:1], shelves=self.shelves[:1])
