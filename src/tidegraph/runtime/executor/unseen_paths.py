"""What a task cannot see must never look empty.

Code often takes a path that is refused or missing for one that holds nothing. So each is judged as
it is used, and a run fails if confinement kept it from data, or its worker lacks the mount. That
holds even if the task catches the error.
"""

import os
import re
from collections.abc import Callable
from typing import Final

from tidegraph.protocol.control import Unseen
from tidegraph.runtime.confinement import refusals
from tidegraph.runtime.confinement.paths import is_within
from tidegraph.runtime.executor import due_mounts, path_uses
from tidegraph.runtime.executor.foresight import Listings, names_in
from tidegraph.runtime.executor.journal import clock
from tidegraph.runtime.executor.path_uses import Outcome

_FRESH_SECONDS: Final = 1.0
# Libraries try such places for their own settings, and rightly do without.
_NO_DATA: Final = re.compile(
    r"^/(proc|sys|dev|run|etc|usr|boot|var/(?!tmp)\w+)?(/|$)|/\.|/matplotlibrc$"
)


class UnseenPathError(RuntimeError):
    """It is no ``OSError``, which ``glob`` and ``exists`` would swallow."""


class UnseenPaths:
    def __init__(
        self, listings: Listings, is_seen: Callable[[bytes], bool], lacking_cwd: Callable[[], str]
    ) -> None:
        self.reason = ""  # why the run under way must not succeed
        self._lacks_mount = self._is_watching_closely = False
        self._points: list[str] = []
        self._due: list[str] = []
        self._listings, self._is_seen, self._lacking_cwd = listings, is_seen, lacking_cwd
        path_uses.watch(self._judge)
        os.register_at_fork(after_in_child=self.end_batch)

    def doubt(self, points: list[str]) -> None:
        """Where this worker may lack a mount. Others can be asked only during a batch."""
        self._due = due_mounts.lacking()
        self._points = points
        if (points or self._due) and not self._is_watching_closely:
            self._is_watching_closely = True
            path_uses.watch_closely(self._judge)

    def end_batch(self) -> None:
        self._points, self._due = [], []

    def end_run(self) -> Unseen:
        """Of one that has failed."""
        lacked, self.reason, self._lacks_mount = self._lacks_mount, "", False
        return Unseen.ONLY_HERE_MIDWAY if lacked else Unseen.NO

    def _judge(self, named: str, outcome: Outcome) -> None:
        may_be_refused = outcome in (Outcome.REFUSED, Outcome.GIVEN)
        if not (may_be_refused or self._points or self._due) or not path_uses.is_tasks():
            return
        path = os.path.realpath(os.path.join(self._lacking_cwd(), named))
        if _NO_DATA.search(path):
            return
        if may_be_refused and (advice := refusals.advice_for(path)):
            self.reason = f"this task went on without {path}, which it may not read. {advice}"
        lacked = [point for point in self._points if self._lacks(point, path, outcome)]
        self._lacks_mount |= bool(lacked)  # which another worker has
        lacked += [x for x in self._due if is_within(path, [x]) and not names_in(x)]
        if lacked:
            self.reason = f"this worker cannot see {path}: it lacks the mount {lacked[0]}"
            if outcome is not Outcome.MISSING:  # or the call has an error of its own
                raise UnseenPathError(self.reason)

    def _lacks(self, point: str, path: str, outcome: Outcome) -> bool:
        """A doubt alone is not enough: this may be the file server, or have a copy."""
        if is_above := path == os.path.dirname(point) and outcome is Outcome.LISTED:
            is_above = not os.path.lexists(point)
        if not (is_above or is_within(path, [point])):
            return False
        there, here = self._listings.of(point, clock() - _FRESH_SECONDS), names_in(point)
        if there <= here or (there := self._listings.of(point, clock())) <= (
            here := names_in(point)
        ):
            return False
        if outcome is Outcome.MADE:  # a disk of its own there is for scratch
            return not here and not os.path.ismount(point)
        if len(there) < len(here):  # the stray files may be the other's
            return False
        if is_above or path == point:
            return True
        if outcome is not Outcome.MISSING and os.path.isdir(path):
            return bool(self._listings.of(path, clock()) - names_in(path))
        return (
            not os.path.lexists(path)
            and self._is_seen(os.fsencode(path))
            and not os.path.lexists(path)
        )
