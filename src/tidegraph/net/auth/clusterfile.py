"""The cluster file: where the scheduler is, and one principal's credentials."""

import contextlib
import errno
import os
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Final, Self

import msgspec

from tidegraph.net.auth.credentials import ADMIN, Credential, Principal, Role
from tidegraph.net.auth.handshake import Door, Identity, Ticket
from tidegraph.net.auth.seals import Seals
from tidegraph.net.auth.tls import Certificate, dialing_context, listening_context
from tidegraph.net.failures import ClusterFileError
from tidegraph.net.sockets import split_address

_REDIRECT_SECONDS: Final = 3.0


class Certificates(msgspec.Struct, frozen=True):
    scheduler: Certificate
    workers: Certificate


class ClusterFile(msgspec.Struct, frozen=True):
    address: str
    credential: Credential
    tls: Certificates | None = None  # None if no link is encrypted
    epoch: int = 0  # of the scheduler that wrote it, so that the next one takes a later epoch
    home: str = ""  # ``address`` as it was written. Whoever changes that has chosen a proxy
    inherited: Seals | msgspec.UnsetType = msgspec.UNSET  # from earlier credentials

    def __post_init__(self) -> None:
        split_address(self.address)

    @property
    def seals(self) -> Seals:
        return Seals.of(self.credential) if self.inherited is msgspec.UNSET else self.inherited

    @classmethod
    def read(cls, path: str | os.PathLike[str]) -> Self:
        try:
            return msgspec.json.decode(Path(path).read_bytes(), type=cls)
        except OSError as error:
            raise ClusterFileError(f"cannot read cluster file {path}: {error.strerror}") from error
        except msgspec.DecodeError as error:
            raise ClusterFileError(f"{path} is not a cluster file: {error}") from None

    def write(self, path: str | os.PathLike[str]) -> None:
        if not self.update(path):
            write_private(Path(path), self)

    def update(self, path: str | os.PathLike[str]) -> bool:
        """A file with the same credentials is updated in place, which keeps it hidden from tasks.

        A new file under the old name would not be: see ``runtime.confinement.mounts``.
        """
        with contextlib.suppress(OSError):
            status = os.stat(path)
            if status.st_uid == os.geteuid() and self.read(path).credential == self.credential:
                if status.st_mode & 0o077:
                    os.chmod(path, 0o600)
                self._overwrite(path)
                return True
        return False

    def _overwrite(self, path: str | os.PathLike[str]) -> None:
        with open(path, "r+b") as file:
            size = os.fstat(file.fileno()).st_size
            file.write(_as_json(self).ljust(size))  # in one write, with no cutting
            file.flush()
            os.fsync(file.fileno())

    def redirect_issued(self, cluster_file: Path, old_address: str) -> list[str]:
        """Bring the issued files up to date, however many moves they missed. Gives what failed."""
        failures: list[str] = []

        def redirect(path: str) -> None:
            if not os.path.isfile(path):
                return
            try:
                issued = self.read(path)
                current = self.issue(issued.credential.principal)
                if issued.address not in (issued.home, old_address):  # it leads through a proxy
                    current = msgspec.structs.replace(current, address=issued.address)
                if issued.credential == current.credential and issued != current:
                    current._overwrite(path)
            except OSError as error:
                failures.append(str(error))

        listing = issued_list(cluster_file)
        lines = set(listing.read_bytes().splitlines() if listing.exists() else ())
        # Each has a thread, since one analyst's folder may hang, and the others must not wait.
        threads = {
            path: threading.Thread(target=redirect, args=[path], daemon=True)
            for path in map(os.fsdecode, lines)
        }
        for thread in threads.values():
            thread.start()
        deadline = time.monotonic() + _REDIRECT_SECONDS
        for thread in threads.values():
            thread.join(max(0, deadline - time.monotonic()))
        late = [f"{path} does not answer" for path, thread in threads.items() if thread.is_alive()]
        return failures + late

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
        issued = ClusterFile(self.address, self.credential.issue(principal), tls, home=self.home)
        if principal.role is Role.WORKER and len(keys := self.seals.packs) > 1:
            return msgspec.structs.replace(issued, inherited=Seals(keys))
        return issued

    def scheduler_ticket(self) -> Ticket:
        context = dialing_context(self.tls.scheduler) if self.tls else None
        return Ticket(self.credential.principal, self.credential.key, context, self.home)

    def worker_ticket(self) -> Ticket:
        """For dialing any worker's port."""
        context = dialing_context(self.tls.workers) if self.tls else None
        home = None if self.home else ""  # a file from before there were routes is bound to none
        return Ticket(self.credential.principal, self.credential.peer_key, context, home)

    def worker_door(
        self,
        identity: Callable[[], Identity],
        is_welcome: Callable[[Principal], bool] = lambda principal: True,
        alias: str = "",
    ) -> Door:
        """For a worker's own port. ``identity`` gives its current epoch and incarnation.

        When that changes, the worker must close the connections that it accepted before.
        """
        if self.credential.principal.role is Role.ANALYST:
            raise ClusterFileError("an analyst's cluster file cannot be used to run a worker")
        context = listening_context(self.tls.workers) if self.tls else None
        key_of = self.credential.peer_key_of
        return Door(lambda who: key_of(who) if is_welcome(who) else None, identity, context, alias)


def private_folder(cluster_file: Path) -> Path:
    """Where a scheduler keeps its other files. Tasks cannot see into it, whatever is put there."""
    real, typed = (
        x.with_name(f"{x.name}.private") for x in (real_name(cluster_file), cluster_file)
    )
    # Earlier releases put it beside a link, and a cluster's state may still be there.
    return typed if real != typed and typed.is_dir() and not real.is_dir() else real


def real_name(cluster_file: Path) -> Path:
    """A link leads to the same cluster. One that dangles is followed only if it is ours."""
    with contextlib.suppress(OSError):
        if cluster_file.is_symlink() and (
            cluster_file.exists() or cluster_file.lstat().st_uid in (0, os.geteuid())
        ):
            return Path(os.path.realpath(cluster_file))
    return cluster_file


def make_private_folder(cluster_file: Path) -> None:
    folder = private_folder(cluster_file)
    if not folder.exists():
        make_folders(folder, 0o700)


@contextlib.contextmanager
def as_owner(cluster_file: Path) -> Iterator[None]:
    """What root wrote in the private folder, a scheduler with a user of its own could not read."""
    folder = private_folder(cluster_file)
    owner = os.stat(folder if folder.exists() else cluster_file)
    if os.geteuid() or not owner.st_uid:
        yield
        return
    group = os.getegid()
    os.setegid(owner.st_gid)
    os.seteuid(owner.st_uid)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(group)


def aliases_list(cluster_file: Path) -> Path:
    """The paths under which files were issued, where those lead through symbolic links."""
    return private_folder(cluster_file) / "issued-as"


def issued_list(cluster_file: Path) -> Path:
    """Says where the files issued from this one were written, so that they are hidden too."""
    return private_folder(cluster_file) / "issued"


def foreign_list(cluster_file: Path) -> Path:
    """Those that a copy's original issued. They are hidden as well, but never changed."""
    return private_folder(cluster_file) / "issued-elsewhere"


def workers_file(cluster_file: Path) -> Path:
    """A worker's file that the scheduler keeps up to date, for ``up`` and for Slurm's jobs."""
    return private_folder(cluster_file) / "worker.json"


def _as_json(content: object) -> bytes:
    return msgspec.json.format(msgspec.json.encode(content)) + b"\n"


def write_private(path: Path, content: object, *, make_folder: bool = True) -> None:
    """Write JSON that only the owner can read, and that nobody ever sees half of."""
    if make_folder:
        make_folders(path.parent)
    descriptor, draft = tempfile.mkstemp(prefix=f".{path.name}.", dir=path.parent)
    try:
        with open(descriptor, "wb") as file:
            file.write(_as_json(content))
            file.flush()
            os.fsync(descriptor)
        os.replace(draft, path)
    except BaseException:
        os.unlink(draft)
        raise
    sync_folder(path.parent)


def make_folders(folder: Path, mode: int = 0o777) -> None:
    """Like ``mkdir -p``, but a power cut does not undo it."""
    missing = [each for each in (folder, *folder.parents) if not each.is_dir()]
    folder.mkdir(mode, parents=True, exist_ok=True)
    for each in missing:
        sync_folder(each.parent)


def sync_folder(folder: Path) -> None:
    """Until then, a power cut may bring back the names that it had."""
    try:
        descriptor = os.open(folder, os.O_RDONLY)
    except PermissionError:  # it may be written to, and not listed
        os.sync()
        return
    try:
        os.fsync(descriptor)
    except OSError as error:
        if error.errno not in (errno.EINVAL, errno.ENOTSUP):  # some file systems have no need
            raise
    finally:
        os.close(descriptor)
