"""The files that a run is seen to begin, and when each of them is whole.

A closed file is whole, unless an exception closed it or the run has been adding to it. Such a
one may be whole too, so it is set aside only if that very exception ends the run. Nor is one set
aside that was open as the run removed another file, of which it may hold the only copy.
"""

import functools
import itertools
import os
import re
import stat
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Final

from tidegraph.protocol.begun import BegunFile, Event, Sight, Start
from tidegraph.runtime import half_files
from tidegraph.runtime.executor import file_watch, open_files, remote_files
from tidegraph.runtime.executor.file_news import Teller
from tidegraph.runtime.executor.file_watch import Closing, Finish, Site, Use
from tidegraph.runtime.executor.left_files import around

_UNIQUE: Final = re.compile(r"[0-9a-f]+")  # such as a pid, a time or a UUID
_UNTOUCHED: Final = Sight(0, 0, 0, 0)  # any object, until an upload is closed over it
_CLOSED: Final = "_tidegraph_closed"  # an exception's attribute, since we must not keep it alive


@dataclass(eq=False)
class _Begun:
    file: BegunFile  # as the scheduler has it
    start: Start  # as it was begun
    site: Site | None = field(default_factory=file_watch.site)  # that opened it
    is_draft: bool = False  # from ``tempfile``, and not opened in our sight since
    is_closed: bool = False
    is_spoilt: bool = False  # an exception closed it, or a program failed on it
    appender: int = 0  # the thread that is expected to add to it


class OwnFiles:
    """Of one run."""

    def __init__(self, teller: Teller) -> None:
        self.has_written = self.has_failed = False
        self._teller = teller
        self._open: dict[str, _Begun] = {}  # a store's mere folder has a slash at its end
        self.created: set[str] = set()
        self._added_to: set[str] = set()
        # By the site that opened it, with the one that closed it.
        self._last_closed: dict[Site | None, tuple[Site, str, _Begun]] = {}

    def files(self) -> list[BegunFile]:
        return [begun.file for begun in self._open.values()]

    def has_unclosed(self) -> bool:
        unclosed = [path for path, begun in self._open.items() if not begun.is_closed]
        return any(not path.startswith("/") or open_files.is_open(path) for path in unclosed)

    def covers(self, path: str) -> bool:
        return any(around(path, self._open))

    def begin(self, path: str, use: Use) -> Finish | None:
        self._last_closed.pop(file_watch.site(), None)
        known = self._open.get(path)
        if known and (known.is_draft or known.is_closed):
            return self._reopen(path, known, use)
        if use is Use.WRAP:
            return None
        if outer := next(around(path, self._open), None):
            # Any write to a store settles that record, so each new array needs its own.
            is_part = outer != path and self._open[outer].start is Start.PARTIAL
            if not (is_part and use is Use.FILL):
                return None
        self.has_written = True
        if use is Use.ROOT:
            is_new = not (f"{path}/" in self._open or os.path.exists(path))
            return self._begin(path, Start.PARTIAL, f"{path}/") if is_new else None
        if (start := self._start_of(path, use)) is None:
            return None
        self._release_those_not_added_to()
        finish = self._begin(path, start, path)
        self._open[path].is_draft = use is Use.DRAFT
        if use is Use.UPDATE and start is Start.PARTIAL and os.path.isfile(path):
            self._open[path].appender = threading.get_ident()
        return finish

    def removes(self, path: str) -> None:
        if not (
            any(around(path, self.created)) or file_watch.is_temporary(path)
        ) and os.path.lexists(path):
            for begun in [x for x in self._open.values() if x.start is Start.NEW]:
                begun.start = Start.PARTIAL
                self._amend(begun, Start.PARTIAL)

    def replaced(self, path: str) -> None:
        """As when a backup is put back."""
        if path in self._open:
            self._finish(path)

    def _spoil(self, path: str) -> None:
        """Part of its upload may be about to replace the object."""
        if (begun := self._open.get(path)) and begun.file.is_remote and begun.file.before:
            begun.file = begun.file._replace(before=None)
            self._amend(begun, begun.file.start)

    def move_on(self) -> None:
        for path, begun in list(self._open.items()):
            if begun.is_draft and not (os.path.lexists(path) and _may_be_unwritten(path, begun)):
                self._finish(path)

    def program_failed(self) -> None:
        for begun in self._open.values():
            begun.is_spoilt |= begun.is_draft

    def fail(self, error: BaseException) -> None:
        """What that closed on its way out is not whole, and nor is anything that is closed now."""
        self.has_failed = True
        for link in _chain(error):
            for path in vars(link).pop(_CLOSED, ()):
                if (begun := self._open.get(path)) and begun.is_spoilt:
                    self._amend(begun, begun.start)
            for path, begun in self._let_go_by(link):
                if self._open.setdefault(path, begun) is begun:
                    self._amend(begun, begun.start)
        for path in self._open:
            self._spoil(path)

    def was_temporary(self, path: str) -> bool:
        """Whether this run made one of the same name but for its numbers, which has gone again."""
        gone = (own for own in self.created if not os.path.lexists(own))
        return _UNIQUE.sub("", path) in (_UNIQUE.sub("", own) for own in gone)

    def _let_go_by(self, error: BaseException) -> Iterator[tuple[str, _Begun]]:
        """Python hides an exception from the finalisers that it sets off. So look for files that
        were closed by the very instructions that raised, in the functions that opened them."""
        step = error.__traceback__
        while step:
            site = Site(id(step.tb_frame), step.tb_frame.f_code, step.tb_lasti)
            step = step.tb_next
            yield from (closed[1:] for closed in self._last_closed.values() if closed[0] == site)

    def _start_of(self, path: str, use: Use) -> Start | None:
        if use is Use.FILL:  # though an array's folder may be there
            return Start.PARTIAL
        if not path.startswith("/"):  # where nothing can be set aside
            return None if use is Use.UPDATE else Start.PARTIAL
        try:
            kind = os.stat(path).st_mode
        except FileNotFoundError:
            return Start.NEW
        except OSError:  # the task will hear of it
            return None
        if use is Use.CREATE or not (stat.S_ISREG(kind) or stat.S_ISDIR(kind)):
            return None
        if use is Use.DRAFT or file_watch.is_temporary(path):
            return Start.NEW if use is not Use.UPDATE else None
        if use is Use.REPLACE:
            return Start.NEW if path in self.created else Start.EMPTIED
        if path in self.created:
            return Start.PARTIAL
        if path not in self._added_to:
            self._added_to.add(path)
            self._teller.tell(Event.ADDS, half_files.describe(path, Start.PARTIAL))
        return None

    def _begin(self, path: str, start: Start, name: str) -> Finish:
        was_empty = start is Start.EMPTIED and _is_empty(path)
        is_old = start is Start.EMPTIED and os.path.isfile(path) and not was_empty
        before = half_files.sight_of(path) if is_old else None
        if not path.startswith("/") and remote_files.is_atomic():
            before = _UNTOUCHED
        for _ in range(2):
            file = half_files.describe(path, start)._replace(before=before, was_empty=was_empty)
            self._teller.ask(Event.BEGINS, file)
            if time.time() <= file.time + 1:  # or else an heir may have run since
                break
        self._open[name] = begun = _Begun(file, start)
        if start is not Start.EMPTIED and not file.is_remote:
            self.created.add(path)
            half_files.discard_aside(path)
        return functools.partial(self._closed, name, begun)

    def _reopen(self, path: str, known: _Begun, use: Use) -> Finish:
        self._open[path] = begun = _Begun(known.file, known.file.start)
        if use is Use.UPDATE and not file_watch.is_temporary(path):
            begun.appender = threading.get_ident()
        elif use is Use.REPLACE and path in self.created and begun.start is not Start.NEW:
            begun.start = Start.NEW
            self._amend(begun, Start.NEW)
        begun.is_draft = use is Use.WRAP
        return functools.partial(self._closed, path, begun)

    def _closed(self, name: str, begun: _Begun, closing: Closing) -> None:
        if self._open.get(name) is not begun or begun.is_closed or self.has_failed:
            return
        if (
            (site := closing.site)
            and begun.site
            and site[:2] == begun.site[:2]
            and site != begun.site
        ):
            self._last_closed[begun.site] = site, name, begun
        is_temporary = file_watch.is_temporary(name)
        if closing.error is not None or closing.is_cut:
            begun.is_closed = begun.is_spoilt = True
            self._spoil(name)
            if closing.error is not None:
                vars(closing.error).setdefault(_CLOSED, []).append(name)
            if sight := half_files.sight_of(name):
                begun.file = begun.file._replace(inode=sight.inode)
            if is_temporary or not isinstance(closing.error, Exception | GeneratorExit | None):
                self._amend(begun, begun.file.start)
                return
        elif begun.is_draft and _is_empty(name):  # only its name was wanted
            return
        elif begun.appender:
            begun.is_closed = True
        else:
            self._finish(name)
            return
        if begun.file.start is Start.NEW:
            self._amend(begun, Start.PARTIAL)

    def _release_those_not_added_to(self) -> None:
        """This thread has gone on to another file."""
        for path, begun in list(self._open.items()):
            is_held = begun.is_closed and begun.appender == threading.get_ident()
            if is_held and not begun.is_spoilt:
                self._finish(path)

    def _finish(self, name: str) -> None:
        since = itertools.takewhile(name.__ne__, reversed(self._open))
        for own in [x for x in since if x.startswith(f"{name}/")] + [name]:
            self._teller.ask(Event.FINISHED, self._open.pop(own).file)

    def _amend(self, begun: _Begun, start: Start) -> None:
        begun.file = begun.file._replace(start=start)
        self._teller.tell(Event.AMENDS, begun.file, waits=True)


def _is_empty(path: str) -> bool:
    return os.path.isfile(path) and os.path.getsize(path) == 0


def _may_be_unwritten(path: str, draft: _Begun) -> bool:
    return draft.is_spoilt or _is_empty(path) or not open_files.is_at_rest(path)


def _chain(error: BaseException) -> Iterator[BaseException]:
    errors = [error]
    for link in errors:  # which grows
        yield link
        inner = link.exceptions if isinstance(link, BaseExceptionGroup) else ()
        for other in (link.__cause__, link.__context__, *inner):
            if other is not None and not any(other is x for x in errors):
                errors.append(other)
