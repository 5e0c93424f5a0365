"""The cluster file: where the scheduler is, and one principal's credentials."""

import os
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Self

import msgspec

from tidegraph.net.credentials import ADMIN, Credential, Principal, Role
from tidegraph.net.failures import ClusterFileError
from tidegraph.net.handshake import Door, Identity, Ticket
from tidegraph.net.sockets import split_address
from tidegraph.net.tls import Certificate, dialing_context, listening_context


class Certificates(msgspec.Struct, frozen=True):
    scheduler: Certificate
    workers: Certificate


class ClusterFile(msgspec.Struct, frozen=True):
    address: str
    credential: Credential
    tls: Certificates | None = None  # None if no link is encrypted
    epoch: int = 0  # of the scheduler that wrote it, so that the next one takes a later epoch

    def __post_init__(self) -> None:
        split_address(self.address)

    @classmethod
    def read(cls, path: str | os.PathLike[str]) -> Self:
        try:
            return msgspec.json.decode(Path(path).read_bytes(), type=cls)
        except OSError as error:
            raise ClusterFileError(f"cannot read cluster file {path}: {error.strerror}") from error
        except msgspec.DecodeError as error:
            raise ClusterFileError(f"{path} is not a cluster file: {error}") from None

    def write(self, path: str | os.PathLike[str]) -> None:
        write_private(Path(path), self)

    def issue(self, principal: Principal) -> "ClusterFile":
        """The file for a worker or an analyst, with no more secrets than that role needs."""
        if self.credential.principal != ADMIN:
            raise ClusterFileError("only the scheduler's own cluster file can issue credentials")
        tls = self.tls
        if tls is not None:
            listens = principal.role is Role.WORKER
            tls = Certificates(
                tls.scheduler.public(), tls.workers if listens else tls.workers.public()
            )
        return ClusterFile(self.address, self.credential.issue(principal), tls)

    def scheduler_ticket(self) -> Ticket:
        context = dialing_context(self.tls.scheduler) if self.tls else None
        return Ticket(self.credential.principal, self.credential.key, context)

    def worker_ticket(self) -> Ticket:
        """For dialing any worker's port."""
        context = dialing_context(self.tls.workers) if self.tls else None
        return Ticket(self.credential.principal, self.credential.peer_key, context)

    def worker_door(
        self,
        identity: Callable[[], Identity],
        is_welcome: Callable[[Principal], bool] = lambda principal: True,
    ) -> Door:
        """For a worker's own port. ``identity`` gives its current epoch and incarnation.

        When that changes, the worker must close the connections that it accepted before.
        """
        if self.credential.principal.role is Role.ANALYST:
            raise ClusterFileError("an analyst's cluster file cannot be used to run a worker")
        context = listening_context(self.tls.workers) if self.tls else None
        key_of = self.credential.peer_key_of
        return Door(lambda who: key_of(who) if is_welcome(who) else None, identity, context)


def write_private(path: Path, content: object) -> None:
    """Write JSON that only the owner can read, and that nobody ever sees half of."""
    path.parent.mkdir(parents=True, exist_ok=True)
    descriptor, draft = tempfile.mkstemp(prefix=f".{path.name}.", dir=path.parent)
    try:
        with open(descriptor, "wb") as file:
            file.write(msgspec.json.format(msgspec.json.encode(content)) + b"\n")
            file.flush()
            os.fsync(descriptor)
        os.replace(draft, path)
    except BaseException:
        os.unlink(draft)
        raise
