"""Give a file or folder the owner, group, mode and access lists of another."""

import contextlib
import os
import stat
import struct
import subprocess

LIST = "system.posix_acl_access"
_ENTRY, _OWNING_GROUP = struct.Struct("<HHI"), 4  # in an access list, after its version
_OF_THE_CONTENT = {"security.capability", "security.evm", "security.ima"}


def make_folder(folder: str, mode: int) -> bool:
    """Whether it is yet to be given that mode. Not if that would lose its set-group-id bit."""
    parent = os.stat(os.path.dirname(folder))
    if parent.st_mode & stat.S_ISGID and not is_member(parent.st_gid):
        command = ["mkdir", "--", folder]  # a umask is the whole process's
        if not subprocess.call(command, umask=~mode & 0o777, stderr=subprocess.DEVNULL):
            return False
    os.mkdir(folder, stat.S_IRWXU)
    return True


def is_member(group: int) -> bool:
    return not os.geteuid() or group in (os.getegid(), *os.getgroups())


def copy(original: str, path: str) -> None:
    """Its owner, mode, access list and other extended attributes. Nobody else gains access."""
    with contextlib.suppress(FileNotFoundError):
        status = os.stat(original)
        give_away(path, status)
        mode = stat.S_IMODE(status.st_mode)
        theirs = attributes(original)
        if os.stat(path).st_gid != status.st_gid:
            mode, theirs = _for_another_group(mode, theirs)
        inherited = attributes(path)
        for name in (inherited.keys() & {LIST}) - theirs.keys():
            try:
                os.removexattr(path, name)
            except OSError:
                mode &= ~stat.S_IRWXG
        # The access list goes last, since it may forbid us to set the others.
        for name in sorted(theirs, key=lambda name: name.startswith("system.")):
            try:
                if inherited.get(name) != theirs[name]:
                    os.setxattr(path, name, theirs[name])
            except OSError:
                if name == LIST:  # the group's bits were only that list's mask
                    mode &= ~stat.S_IRWXG
        with contextlib.suppress(OSError):
            if stat.S_IMODE(os.stat(path).st_mode) != mode:
                os.chmod(path, mode)


def give_away(path: str, like: os.stat_result) -> None:
    for owner in ((-1, like.st_gid), (like.st_uid, -1)):
        with contextlib.suppress(OSError):  # few users may
            os.chown(path, *owner)


def lists(path: str) -> list[bytes]:
    """Of any kind, but for those that only say what new files get."""
    lists = attributes(path).items()
    return [x for name, x in lists if name.startswith("system.") and "default" not in name]


def attributes(path: str) -> dict[str, bytes]:
    found = {}
    with contextlib.suppress(OSError, AttributeError):  # not every system has them
        for name in set(os.listxattr(path)) - _OF_THE_CONTENT:
            with contextlib.suppress(OSError):
                found[name] = os.getxattr(path, name)
    return found


def _for_another_group(mode: int, attributes: dict[str, bytes]) -> tuple[int, dict[str, bytes]]:
    """The file's group could not be kept, so the new one gets no more than everybody."""
    everybody = mode & stat.S_IRWXO
    if (listed := attributes.get(LIST)) is None:
        return mode & (~stat.S_IRWXG | everybody << 3), attributes
    entries = (
        _ENTRY.pack(tag, rights & everybody if tag == _OWNING_GROUP else rights, who)
        for tag, rights, who in _ENTRY.iter_unpack(listed[4:])
    )
    return mode, attributes | {LIST: listed[:4] + b"".join(entries)}
