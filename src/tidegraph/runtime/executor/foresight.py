"""Tell, before a task starts, whether it names data on a mount that this worker lacks.

It can then go elsewhere whatever its code does. Only a worker with ``Doubts`` comes here, and a
doubt alone moves nothing: another worker must list something that the task names, and that is not
here. Remote storage is never touched, since it may hang.
"""

import contextlib
import fnmatch
import os
import re
from collections.abc import Callable, Iterator
from typing import Any, Final

from tidegraph.graph.recipes.anchors import HOME
from tidegraph.graph.recipes.texts import Texts
from tidegraph.runtime.confinement.paths import is_within, mount_table
from tidegraph.runtime.executor.journal import clock

_FRESH_SECONDS: Final = 5.0  # for which a graph's tasks go by what its earlier ones found
_STALE_SECONDS: Final = 300.0
_LONGEST: Final = 1000
_MOST_STEPS: Final = 100
_EMBEDDED: Final = re.compile(r"""(?:(?<=file://)|(?<=[\s'"=]))/[^\s'"]+""")
_HOME: Final = re.compile(r"^~$|(?<![^\s=])~(?=/)")
_BLANK: Final = re.compile(r"\{[^/]*?\}|%\d*[a-zA-Z]")  # in a template
_ENDING: Final = re.compile(r"([_-]\w*)?\.\w{1,8}")  # as an f-string leaves it
_WORD: Final = re.compile(r"[^./*]*|[^/]*<[^/]*")
_LISTERS: Final = frozenset({"listdir", "scandir", "iterdir", "walk", "glob", "iglob", "rglob"})


class Listings:
    """What other workers have in folders."""

    def __init__(self, ask: Callable[[str], set[str]]) -> None:
        self._ask = ask
        self._known: dict[str, tuple[float, float, set[str]]] = {}  # asked, and answered

    def of(self, folder: str, since: float) -> set[str]:
        """Storage that gave no answer is left alone for a while."""
        asked, answered, names = self._known.get(folder, (-_STALE_SECONDS, -_STALE_SECONDS, set()))
        is_hung = not names and answered - asked > 2 * _FRESH_SECONDS
        if answered < (clock() - _STALE_SECONDS if is_hung else since):
            asked, names = clock(), self._ask(folder)
            self._known[folder] = asked, clock(), names
        return names


class Foresight:
    """For one graph, and for a few seconds."""

    def __init__(self, points: list[str], cwd: str, texts: Texts, listings: Listings) -> None:
        self._points, self._cwd, self._texts, self._listings = points, cwd, texts, listings
        self._since = clock()
        on_top = {mount.point: mount for mount in mount_table()}
        self._remote = {point for point, mount in on_top.items() if mount.is_remote}
        self._starts = {cwd} - {""}  # of relative paths
        self._links: dict[str, str] = {}
        self._passed: set[str] = set()

    def serves(self, points: list[str]) -> bool:
        return points == self._points and clock() < self._since + _FRESH_SECONDS

    def lacking(self, recipe: bytes, inputs: list[Any]) -> str:
        """A folder that is not the same here, if the task names any. Then use this no more."""
        texts = self._texts.of(recipe, inputs)
        if "home" in self._texts.names:  # as in ``Path.home()``
            texts.add("~")
        texts -= self._passed
        self._passed |= texts
        wanted: dict[str, set[str]] = {}
        named = set()  # by more than a word
        texts |= {_expanded(text) for text in texts if text.isprintable()}
        paths = {path for text in texts for path in self._paths_in(text)}
        for path in sorted(paths, key=os.path.isabs, reverse=True):
            for folder, name in self._entries(path):
                wanted.setdefault(folder, set()).add(name)
                if not _WORD.fullmatch(path):
                    named.add(folder)
        return next((x for x in wanted if self._lacks(x, wanted[x], x not in named)), "")

    def _paths_in(self, text: str) -> Iterator[str]:
        for path in (text, *_EMBEDDED.findall(text)) if len(text) < _LONGEST else ():
            if path in (".", "*", "**/*"):
                yield from ["*"] * (not _LISTERS.isdisjoint(self._texts.names))
            elif path.isprintable() and not path.endswith(".py"):
                path = "*" * bool(_ENDING.fullmatch(path)) + _BLANK.sub("*", path)
                yield from [path] * any(map(str.isalnum, path))

    def _entries(self, path: str) -> Iterator[tuple[str, str]]:
        """Folders to compare, each with a name or pattern. A slash stands for any, if it is empty.

        Every graph has a working folder, so only what its tasks name in there counts.
        """
        for start in ["/"] if (is_absolute := os.path.isabs(path)) else self._starts:
            real = self._real(f"{start}/{path}")
            if is_absolute and real and any(x.startswith(f"{real}/") for x in self._points):
                self._starts.add(real)
            for point in (x for x in self._points if is_within(real, [x])):
                is_near = start == self._cwd and is_within(start, [point])
                folder = start if is_near and is_within(real, [start]) else point
                yield folder, real[len(folder) + 1 :].partition("/")[0] or "*"
                if not is_near:
                    yield folder, "/"

    def _real(self, path: str) -> str:
        """Blank if it leads through remote storage."""
        reached, ahead = "", path.split("/")[::-1]
        for _ in range(_MOST_STEPS):
            if reached in self._remote or not ahead:
                return "" if reached in self._remote else reached
            if (name := ahead.pop()) == "..":
                reached = reached.rpartition("/")[0]
            elif name not in ("", "."):
                if (step := f"{reached}/{name}") not in self._links:
                    is_link = step not in self._remote and os.path.islink(step)
                    self._links[step] = os.readlink(step) if is_link else ""
                if target := self._links[step]:
                    ahead += target.split("/")[::-1]
                    step = "" if os.path.isabs(target) else reached
                reached = step
        return ""

    def _lacks(self, folder: str, wanted: set[str], are_words: bool) -> bool:
        """Any task has mere words, which are not worth a question for each graph."""
        try:
            here = names_in(folder)
            wanted = {"*"} if "/" in wanted and not here else wanted - here - {"/"}
            if not wanted:
                return False
            for since in (clock() - _STALE_SECONDS if are_words else self._since), clock():
                there = self._listings.of(folder, since)
                if missing := there - here:
                    missing -= names_in(folder)
                is_fuller = len(there) >= len(here)  # or the stray files may be the other's
                patterns = (x for x in wanted if is_fuller and ("*" in x or "?" in x))
                if not (missing & wanted or any(fnmatch.filter(missing, x) for x in patterns)):
                    return False
        except OSError:  # the task will hear of it, if it matters
            return False
        return True


def _expanded(text: str) -> str:
    """As a task may use it: as the name of a variable, or with variables or a home folder in it."""
    with contextlib.suppress(UnicodeError):
        text = os.environ.get(text) or os.path.expandvars(text)
    return _HOME.sub(lambda _: os.path.expanduser("~"), text)


def names_in(folder: str) -> set[str]:
    try:
        return set(os.listdir(folder)) - {HOME}
    except FileNotFoundError:
        return set()
