"""The analysts who may use a cluster.

The list is a file in the scheduler's private folder. It holds no secrets, and can be changed
whether or not the scheduler is running: a running one notices within a second.

A revoked analyst stays in it, without a name. So an old copy of the list, which merely lacks
somebody, revokes nobody, and two copies can be merged. A spare stands in for one that is lost,
and gives an old one its revocations.
"""

import contextlib
import fcntl
import logging
import math
import os
import re
import secrets
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from tidegraph.net.auth import issuing
from tidegraph.net.auth.clusterfile import (
    ClusterFile,
    aliases_list,
    as_owner,
    issued_list,
    make_private_folder,
    private_folder,
    write_private,
)
from tidegraph.net.auth.credentials import NAME_BYTES, Principal, Role
from tidegraph.net.failures import ClusterFileError

logger = logging.getLogger(__name__)

_NAME = re.compile(rf"\w[\w.@-]{{0,{NAME_BYTES - 1}}}", re.ASCII)


class User(msgspec.Struct, frozen=True):
    name: str
    serial: int
    weight: float
    slots: int = 0  # the most that they may fill, or 0 for no cap
    memory: int = 0  # likewise, the most bytes that their graphs may hold

    @property
    def principal(self) -> Principal:
        return Principal(Role.ANALYST, self.name, self.serial)


def users_path(cluster_file: Path) -> Path:
    return private_folder(cluster_file) / "users"


def list_users(cluster_file: Path) -> list[User]:
    try:
        return read_users(users_path(cluster_file))
    except FileNotFoundError:
        return [user for user in _spare_entries(users_path(cluster_file)) if user.name]


def read_users(path: Path) -> list[User]:
    return [user for user in read_entries(path) if user.name]


def revoked_in(entries: Iterable[User]) -> set[int]:
    return {user.serial for user in entries if not user.name}


def merged(older: list[User], newer: list[User]) -> list[User]:
    """Every addition and revocation of both. Of two entries for one name, the newer."""
    revoked = revoked_in([*older, *newer])
    named = {user.name: user for user in (*older, *newer) if user.serial not in revoked}
    return [*named.values(), *(User("", serial, 0.0) for serial in sorted(revoked))]


def mend_list(cluster_file: Path, known: list[User], is_newer: bool = False) -> None:
    """Give the list what it lacks of these entries."""
    with as_owner(cluster_file), _locked(cluster_file) as entries:
        entries[:] = merged(entries, known) if is_newer else merged(known, entries)


def prepare_list(cluster_file: Path, owners: Iterable[Principal] = ()) -> None:
    """As a scheduler starts. It keeps earlier releases' commands out, by a folder for their lock.

    They revoke by leaving a name out, which would now be taken for an old copy, and undone.
    A missing list is begun anew only if no analyst is among the ``owners`` of the state's graphs.
    """
    path = users_path(cluster_file)
    with contextlib.suppress(OSError):
        if not (old_lock := Path(f"{path}.lock")).is_dir():
            old_lock.unlink(missing_ok=True)
            old_lock.mkdir(0o700)
    with contextlib.suppress(OSError):
        _catch_up_from_spare(cluster_file)
    with contextlib.suppress(OSError):
        if is_lost(cluster_file) and all(owner.role is not Role.ANALYST for owner in owners):
            write_private(spare_of(path), [])


def is_lost(cluster_file: Path) -> bool:
    return not ((path := users_path(cluster_file)).exists() or spare_of(path).exists())


def _catch_up_from_spare(cluster_file: Path) -> None:
    spare = read_entries(spare_of(path := users_path(cluster_file)))
    try:
        if revoked_in(spare) <= revoked_in(read_entries(path)):
            return
    except ClusterFileError as error:
        set_aside(path, error)
    except FileNotFoundError:
        pass
    with as_owner(cluster_file), _locked(cluster_file, is_edited=False):
        pass  # the spare may have names that an old list lacks


def set_aside(path: Path, damage: ClusterFileError) -> None:
    path.rename(aside := path.with_name("users.damaged"))
    logger.error("%s. It is now %s. Check that `user list` has the last changes", damage, aside)


def _spare_entries(path: Path) -> list[User]:
    with contextlib.suppress(FileNotFoundError, ClusterFileError):
        return read_entries(spare_of(path))
    return []


def spare_of(path: Path) -> Path:
    return path.with_name(f"{path.name}.spare")


def read_entries(path: Path) -> list[User]:
    """With the revoked."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=list[User])
    except msgspec.DecodeError as error:
        raise ClusterFileError(f"{path} is not a list of users: {error}") from None


def add_user(cluster_file: Path, name: str, weight: float | None = None) -> ClusterFile:
    """Admit an analyst, and return the cluster file to give them.

    For a name that is already listed this sets any weight and returns the same credential.
    """
    if not _NAME.fullmatch(name):
        raise ValueError(f"a user name is up to {NAME_BYTES} letters, digits and ._@-: {name!r}")
    if weight is not None and not 0 < weight < math.inf:
        raise ValueError(f"a weight must be a positive number, not {weight}")
    cluster = ClusterFile.read(cluster_file)
    if cluster.epoch and is_lost(cluster_file):
        raise ClusterFileError(
            f"the list of users is missing, and new credentials would not reach {name}'s jobs. "
            "Put it back, or start the scheduler, which mends it if it can. If it is gone for "
            f"good, run `tidegraph give-up {users_path(cluster_file)}`"
        )
    with editing(cluster_file) as users:
        listed = users.get(name) or User(name, secrets.randbits(48), 1.0)
        users[name] = msgspec.structs.replace(listed, weight=weight or listed.weight)
        return cluster.issue(users[name].principal)


def cap_user(cluster_file: Path, name: str, slots: int | None, memory: int | None) -> User:
    """Set an analyst's caps. 0 lifts one, and ``None`` leaves it as it is."""
    caps = {cap: n for cap, n in (("slots", slots), ("memory", memory)) if n is not None}
    if not all(0 <= n < 1 << 62 for n in caps.values()):
        raise ValueError("a cap must be a positive number, or 0 for none")
    with editing(cluster_file) as users:
        if name not in users:
            raise ValueError(f"there is no user named {name!r}")
        users[name] = msgspec.structs.replace(users[name], **caps)
        return users[name]


def revoke_user(cluster_file: Path, name: str) -> None:
    """End an analyst's sessions and graphs, and refuse their credential for ever."""
    with editing(cluster_file) as users:
        if users.pop(name, None) is None:
            raise ValueError(f"there is no user named {name!r}")


def write_issued(issued: ClusterFile, path: Path, cluster_file: Path) -> None:
    """Write an analyst's or a worker's file, and have the workers hide it from their tasks."""
    issuing.place(issued, path, cluster_file)
    name = bytes(path.resolve())
    with as_owner(cluster_file):
        make_private_folder(cluster_file)
    edit = as_owner if is_lost(cluster_file) else editing  # which would begin an empty list
    with edit(cluster_file), issued_list(cluster_file).open("ab") as listing:
        if path.absolute() != path.resolve():
            with aliases_list(cluster_file).open("ab") as aliases:
                aliases.write(bytes(path.absolute()) + b"\n")
                aliases.flush()
                os.fsync(aliases.fileno())
        listing.write(name + b"\n")
        listing.flush()
        os.fsync(listing.fileno())


@contextlib.contextmanager
def editing(cluster_file: Path) -> Iterator[dict[str, User]]:
    """Whoever is taken out is revoked."""
    with as_owner(cluster_file), _locked(cluster_file) as entries:
        users = {user.name: user for user in entries if user.name}
        yield users
        gone = {user.serial for user in entries} - {user.serial for user in users.values()}
        entries[:] = merged([User("", serial, 0.0) for serial in gone], [*users.values()])


@contextlib.contextmanager
def _locked(cluster_file: Path, is_edited: bool = True) -> Iterator[list[User]]:
    make_private_folder(cluster_file)
    # Without the lock, an addition could overwrite a revocation made at the same moment.
    path = users_path(cluster_file)
    with open(os.open(f"{path}.turn", os.O_WRONLY | os.O_CREAT, 0o600), "wb") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX)
        except OSError as error:
            raise ClusterFileError(
                f"the list of users cannot be changed safely, since the file system of "
                f"{path.parent} takes no locks ({error.strerror}). Mount it with locks, as with "
                "Lustre's `flock` option, or keep the cluster file on another"
            ) from None
        try:
            entries = listed = read_entries(path)
        except FileNotFoundError:
            entries, listed = _spare_entries(path), []
        # Not its names, since an earlier release revokes by leaving one out, and keeps no spare.
        with contextlib.suppress(OSError):
            entries = merged([x for x in _spare_entries(path) if not x.name], entries)
        if set(entries) != set(listed):  # now, since the edit may be refused
            write_private(path, entries)
        yield entries
        if is_edited:
            write_private(spare_of(path), entries)  # first, so that it never lacks a revocation
        write_private(path, entries)
