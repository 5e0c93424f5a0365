"""Keep a graph from running two versions of a module that is edited or upgraded under a worker.

Executors import at different times. So one that has an old version makes way for another before it
takes up a new graph, and a task fails if it imports what has changed since its graph was submitted.
The analyst's own modules are spared both if they were shipped, or are kept in an edition.
"""

import base64
import contextlib
import csv
import functools
import hashlib
import math
import os
import site
import sys
import sysconfig
import time
from collections.abc import Iterator
from pathlib import Path
from types import ModuleType
from typing import Final

from xxhash import xxh3_128

from tidegraph.runtime.executor import libraries
from tidegraph.runtime.executor.own_modules import shipped
from tidegraph.usercode.environment import Environment, installed_versions
from tidegraph.usercode.sources import Version, version_of
from tidegraph.version import Installed, versions_of

_OWN_SITES: Final = *site.getsitepackages(), site.getusersitepackages()
_INHERITED: Final = [x for x in sys.path if x.endswith("/site-packages") and x not in _OWN_SITES]
SITES: Final = tuple(f"{folder}/" for folder in (*_OWN_SITES, *_INHERITED))
_FIXED: Final = f"{sysconfig.get_path('stdlib')}/", f"{Path(__file__).parents[3]}/"
_MOST_SKEW_SECONDS: Final = 3600.0  # a file from further ahead shows that our own clock is wrong
_LOOK_NS: Final = 10**9  # between looks at all of the libraries' files, which are thousands


class Edits:
    """What one process has imported. An executor inherits the fork server's."""

    def __init__(self) -> None:
        self.count = 0  # of ``sys.modules``, at the last look
        self._searched = tuple(f"{os.path.abspath(folder)}/" for folder in sys.path)
        self.installed = Installed(0, {})
        self._changed: dict[
            str, tuple[str, int]
        ] = {}  # files that are newer: their folder, and when
        self._names: set[str] = set()
        self._files: dict[str, dict[str, Version]] = {}  # by folder of libraries, or "" for none
        self._digests: dict[str, bytes] = {}  # of the files that are in no such folder
        self._sites = {folder: version_of(folder) for folder in SITES}
        self._looked_at = -math.inf

    def look(self, environment: Environment | None = None, age: float = -math.inf) -> None:
        """Note what has been imported since. Raises if other executors may have another version.

        The scheduler goes by the libraries that a worker had when it started, however new. For what
        has changed since, we go by the graph's ``age`` in seconds. A client's clock may be off.
        """
        since, until = 1e9 * (time.time() - age), 1e9 * (time.time() + _MOST_SKEW_SECONDS)
        watched, new = self._searched, set()
        if environment and not os.access(environment.edition, os.W_OK):
            watched += tuple(f"{folder}/" for folder in environment.paths)
        for file in self._new_files() if self.count != len(sys.modules) else ():
            folder = next(filter(file.startswith, SITES), "")
            if folder or (file.startswith(watched) and not file.startswith(_FIXED)):
                version = version_of(file)
                if file.startswith(self._searched):  # see ``modules`` for the others
                    version = self._files.setdefault(folder, {}).setdefault(file, version)
                    if not folder and file not in self._digests:
                        self._digests[file] = _digest(file)
                changed = version[0] if version else 0
                if folder and changed > self.installed.at > 0:
                    changed = _written_at(file, folder, version)
                if (
                    (self.installed.at if folder else min(since, self.installed.at))
                    < changed
                    < until
                ):
                    self._changed[file] = folder, changed
                    new.add(file)
        for file, (folder, changed) in list(self._changed.items()):
            name = file.removeprefix(folder).partition("/")[0].partition(".")[0]
            is_workers = folder and not (environment and environment.own)
            reported = versions_of(name, self.installed.versions) if is_workers else {}
            reason = ""
            is_late = since < changed or (
                since - _LOOK_NS < changed and folder and _is_unlisted(file, folder, changed)
            )
            if is_late and (file in new or reported or not folder):
                reason = (
                    "this job was submitted, so its tasks could run two versions. Submit it again, "
                    "or ship the module with modules="
                )
            elif reported and reported != versions_of(name, installed_versions()):
                reason = "this worker started, so a job could run two versions: restart the worker"
            if not file.startswith(self._searched):
                del self._changed[file]
            if reason:
                self.count, self._names = 0, set()  # so that the next task is refused too
                raise ImportError(f"{file} has changed since {reason}")

    @property
    def has_newer(self) -> bool:
        """Whether a younger graph has imported what an older one may have to be refused."""
        return bool(self._changed)

    def begin(self, installed: Installed) -> None:
        """In an executor, with what its worker told the scheduler."""
        self.installed = installed
        newer = ((k, folder, at) for k, (folder, at) in self._changed.items() if at > installed.at)
        written = {k: (x, _written_at(k, x, version_of(k)) if x else at) for k, x, at in newer}
        self._changed = {k: x for k, x in written.items() if x[1] > installed.at}

    def outdated(self) -> str:
        """A file that has changed since this process imported it, if there is one."""
        if is_due := time.monotonic_ns() > self._looked_at + _LOOK_NS:
            self._looked_at = time.monotonic_ns()
        for folder, files in self._files.items():
            listing = version_of(folder)
            if is_due or not folder or listing != self._sites[folder]:  # as it is by any installer
                for file, version in files.items():
                    if (now := version_of(file))[1:] != version[1:]:
                        return file
                    # A new link or mode looks like a copy that has kept the time of writing.
                    if now != version and not folder:
                        if not (digest := _digest(file)) or digest != self._digests[file]:
                            return file
                        files[file] = now
                self._sites[folder] = listing
        return ""

    def _new_files(self) -> Iterator[str]:
        self.count, names = len(sys.modules), set(libraries.uninherited())
        new, self._names = names - self._names, names
        for module in map(sys.modules.get, new):
            if type(module) is ModuleType and type(file := vars(module).get("__file__")) is str:
                yield from [file] * (not (shipped.holds(file) or module in shipped.at_home))


def _is_unlisted(file: str, folder: str, changed: int) -> bool:
    """Whether no installer changed it, so that another executor may not have looked since."""
    return version_of(folder)[:1] < (changed - _LOOK_NS,) and changed in version_of(file)[:2]


def _written_at(file: str, folder: str, version: Version) -> int:
    """When a library's file got its contents. A link from elsewhere alters its times too."""
    recorded = _records(folder, version_of(folder)).get(file.removeprefix(folder))
    if not version:
        return 0
    if recorded is None:
        return min(version[0], max(version[1], *version_of(os.path.dirname(file))[1:2]))
    with contextlib.suppress(OSError), open(file, "rb") as opened:
        digest = hashlib.file_digest(opened, "sha256").digest()
        if recorded[0] == f"sha256={base64.urlsafe_b64encode(digest).decode().rstrip('=')}":
            return min(version[0], recorded[1])
    return version[0]


@functools.lru_cache(maxsize=len(SITES))
def _records(folder: str, _listing: Version) -> dict[str, tuple[str, int]]:
    """The digest that each file was installed with, and when that was."""
    found: dict[str, tuple[str, int]] = {}
    for record in Path(folder).glob("*.dist-info/RECORD"):
        with contextlib.suppress(OSError, ValueError, csv.Error):
            at = record.parent.stat().st_ctime_ns
            rows = csv.reader(record.read_text().splitlines())
            found |= {path: (digest, at) for path, digest, _ in rows if digest}
    return found


def _digest(file: str) -> bytes:
    with contextlib.suppress(OSError), open(file, "rb") as opened:
        return hashlib.file_digest(opened, xxh3_128).digest()
    return b""


edits: Final = Edits()
