"""The extended attributes that stand for a *concealed* fence or staging folder.

No name can be hidden from a program or from compiled code. So a graph that may run either keeps
those folders absent until it writes. Their parent has a *permit* for each meanwhile, and whoever
needs the folder makes it in three steps::

    to make it                         to revoke it
    1. make a draft, of a new name     1. remove the permit
    2. see that the permit is there    2. remove the drafts
    3. rename the draft                3. discard the folder

A draft that passes step 2 existed before the permit went, so it is removed under one name or the
other. Hence a revoked folder never comes back, wherever its makers were frozen.

``writes.cleanup`` runs this file without the package, so it imports nothing of Tidegraph's.
"""

import contextlib
import errno
import os
from collections.abc import Iterator
from typing import Final

PERMIT: Final = "permit"  # holds the parent's time, from when the folder last went
CLAIM: Final = "claim"  # a fence's owner and claim. It goes last, so that a rival finishes the job
PULSE: Final = "pulse"  # a number, which a rival makes odd, and a live owner even

DRAFT: Final = "-draft-"
_UNAVAILABLE: Final = (OSError, AttributeError)  # not every system has attributes


def read(folder: str, kind: str) -> bytes | None:
    with contextlib.suppress(*_UNAVAILABLE), afresh(os.path.dirname(folder)) as parent:
        return os.getxattr(parent, _name(folder, kind))
    return None


def grant(folder: str, others: dict[str, object]) -> bool:
    """Give a folder a permit, and other attributes. False if its parent cannot have them."""
    values = others | {PERMIT: "0" * 19}  # which leaves room for a time
    with contextlib.suppress(*_UNAVAILABLE):
        for kind, value in values.items():
            os.setxattr(os.path.dirname(folder), _name(folder, kind), str(value).encode())
        if os.path.isdir(folder):  # or it was revoked while this process was paused
            return True
    remove(folder, *reversed(values))
    return False


def write(folder: str, kind: str, value: object) -> None:
    """An attribute that has been removed stays so."""
    parent, data = os.path.dirname(folder), str(value).encode()
    with contextlib.suppress(*_UNAVAILABLE):
        os.setxattr(parent, _name(folder, kind), data, os.XATTR_REPLACE)


def remove(folder: str, *kinds: str) -> None:
    for kind in kinds:
        try:
            os.removexattr(os.path.dirname(folder), _name(folder, kind))
        except _UNAVAILABLE:
            if read(folder, kind) is not None:
                raise


def names_in(parent: str) -> set[str]:
    """Of the folders that are concealed there."""
    with contextlib.suppress(*_UNAVAILABLE), afresh(parent) as opened:
        own = (name for name in os.listxattr(opened) if name.startswith("user.tidegraph-"))
        return {name.removeprefix("user").rpartition(".")[0] for name in own}
    return set()


def stands(folder: str) -> bool:
    """Whether it exists, or may be made. Its maker may use up the permit meanwhile."""
    return os.path.isdir(folder) or read(folder, PERMIT) is not None or os.path.isdir(folder)


def are_unreadable(folder: str) -> bool:
    """Whether this machine's mount has no attributes, though another's may."""
    try:
        os.getxattr(os.path.dirname(folder), _name(folder, PERMIT))
    except OSError as error:
        return error.errno == errno.ENOTSUP
    return False


def note_absence(folder: str) -> None:
    """For ``writes.marks``, which would otherwise ask the folder when it was last used."""
    with contextlib.suppress(OSError):
        write(folder, PERMIT, os.stat(os.path.dirname(folder)).st_mtime_ns)


def draft_of(folder: str) -> str:
    return f"{folder}{DRAFT}{os.urandom(8).hex()}"


@contextlib.contextmanager
def revoking(folder: str) -> Iterator[None]:
    """Around the discarding of a folder that may be concealed."""
    parent, name = os.path.split(folder)
    is_concealed = name in names_in(parent)
    remove(folder, PERMIT)
    if is_concealed:
        _remove_drafts(parent, name)
    yield
    if is_concealed:
        remove(folder, PULSE, CLAIM)


def _remove_drafts(parent: str, name: str) -> None:
    with contextlib.suppress(FileNotFoundError), afresh(parent) as opened:
        for entry in os.listdir(opened):  # by its path, ``unlisted`` would leave them out
            if entry.startswith(name + DRAFT):
                with contextlib.suppress(FileNotFoundError):
                    os.rmdir(entry, dir_fd=opened)


def _name(folder: str, kind: str) -> str:
    return f"user{os.path.basename(folder)}.{kind}"


@contextlib.contextmanager
def afresh(parent: str) -> Iterator[int]:
    """Opening a folder makes NFS drop what it has cached, if that is out of date."""
    descriptor = os.open(parent, os.O_RDONLY | os.O_DIRECTORY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)
