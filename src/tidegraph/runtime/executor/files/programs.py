"""Look at the files that an executor and its tasks' programs have open, from its recorder."""

import contextlib
import functools
import os
import stat
from collections.abc import Iterable
from typing import Final

_KILLED_BY_A_SIGNAL: Final = 0x400  # PF_SIGNALED
_NO_FILES: Final = b"/memfd:", b"/dev/null", b"/proc/"


class Outputs:
    """The files that these processes have open for writing, as far as that is asked."""

    def __init__(self, pids: Iterable[int]) -> None:
        self._folders = [b"/proc/%d" % pid for pid in pids]

    def has(self, path: bytes, *, may_be_mapped: bool) -> bool:
        """Yes, if that cannot be told."""
        if (links := self._links) is None or (
            path in links and any(map(_is_for_writing, links[path]))
        ):
            return True
        return may_be_mapped and b" %s\n" % path in self._maps

    def updated_in(self, folder: bytes) -> list[bytes]:
        """Those directly in it that are open both to read and to write."""
        within = (x for x in (self._links or {}).items() if os.path.dirname(x[0]) == folder)
        return [path for path, links in within if any(map(_is_for_updating, links))]

    def is_locked(self, path: bytes) -> bool:
        return any(b"\nlock:" in _details(link) for link in (self._links or {}).get(path, ()))

    def locked(self) -> set[bytes]:
        """Those on which no other process can have a lock."""
        files = (x for x in (self._links or {}).items() if not x[0].startswith(_NO_FILES))
        named = ((path, link) for path, links in files if path.startswith(b"/") for link in links)
        return {path for path, link in named if b" WRITE " in _details(link)}

    def readable(self) -> list[bytes]:
        files = (x for x in (self._links or {}).items() if x[0].startswith(b"/"))
        return [path for path, links in files if any(map(_is_for_reading, links))]

    def updated(self) -> list[bytes]:
        """Those that are not only added to."""
        return [path for path, links in (self._links or {}).items() if any(map(_updates, links))]

    @functools.cached_property
    def _links(self) -> dict[bytes, list[bytes]] | None:
        """None if one keeps them secret, or is being killed, which closes files too."""
        links: dict[bytes, list[bytes]] = {}
        for folder in self._folders:
            try:
                numbers = os.listdir(folder + b"/fd")
            except PermissionError:
                if b") Z " in _read(folder + b"/stat"):
                    continue
                return None
            except OSError:
                continue
            for link in (b"%s/fd/%s" % (folder, number) for number in numbers):
                with contextlib.suppress(OSError):
                    links.setdefault(os.readlink(link), []).append(link)
        return None if any(map(_is_being_killed, self._folders)) else links

    @functools.cached_property
    def _maps(self) -> bytes:
        return b"".join(_read(folder + b"/maps") for folder in self._folders)


def _is_being_killed(folder: bytes) -> bool:
    fields = _read(folder + b"/stat").rpartition(b") ")[2].split()
    return bool(fields and int(fields[6]) & _KILLED_BY_A_SIGNAL)


def _is_for_writing(link: bytes) -> bool:
    with contextlib.suppress(OSError):
        return bool(os.lstat(link).st_mode & stat.S_IWUSR)
    return True


def _updates(link: bytes) -> bool:
    words = _details(link).split()
    flags = int(words[words.index(b"flags:") + 1], 8) if words else 0
    return bool(flags & os.O_RDWR or flags & (os.O_WRONLY | os.O_APPEND) == os.O_WRONLY)


def _is_for_reading(link: bytes) -> bool:
    with contextlib.suppress(OSError):
        return bool(os.lstat(link).st_mode & stat.S_IRUSR)
    return False


def _is_for_updating(link: bytes) -> bool:
    return _is_for_reading(link) and _is_for_writing(link)


def _details(link: bytes) -> bytes:
    return _read(link.replace(b"/fd/", b"/fdinfo/"))


def _read(path: bytes) -> bytes:
    with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
        return file.readall()
    return b""
