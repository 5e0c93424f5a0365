"""Watch this worker's mounts, and compare them with the others'. See ``filesystem.views``."""

import asyncio
import contextlib
import logging
import os
import select
from collections.abc import Callable
from pathlib import Path
from typing import Final

from tidegraph.filesystem import views
from tidegraph.filesystem.mounts import mount_table
from tidegraph.filesystem.views import View
from tidegraph.runtime.confinement.paths import folders_above
from tidegraph.runtime.worker.looks import Looks
from tidegraph.runtime.worker.rival_mounts import Rivals

logger = logging.getLogger(__name__)

TABLE: Final = "/proc/self/mountinfo"
_WHY: Final = f"another worker has storage there. {views.ADVICE}"
_WHY_NOT_IT: Final = "it is {} here and {} for others, and those may differ. " + views.ADVICE


def describe(spill_dir: Path | None) -> View:
    if spill_dir is None:
        return views.own()
    named = spill_dir.parent if spill_dir.name.startswith("tidegraph-spill-") else spill_dir
    return views.own((os.path.abspath(named),))


def watch(opened: contextlib.ExitStack, wake: Callable[[], object]) -> select.poll:
    """Each descriptor tells of a change once, so the loop must not use up that of the result."""
    changes, waker = select.poll(), opened.enter_context(select.epoll())
    for watcher in changes, waker:
        opened.callback(os.close, table := os.open(TABLE, os.O_RDONLY))
        watcher.register(table, select.POLLPRI)
    loop = asyncio.get_running_loop()
    loop.add_reader(waker.fileno(), wake)
    opened.callback(loop.remove_reader, waker.fileno())
    return changes


def _is_in_private(path: str) -> bool:
    """As a container's volumes are. Elsewhere, other jobs' mounts come and go all day."""
    with contextlib.suppress(OSError):
        is_private = {mount.point: mount.is_private for mount in mount_table()}
        return next((is_private[x] for x in folders_above(path) if x in is_private), True)
    return True


class Comparison:
    def __init__(
        self,
        spill_dir: Path | None,
        changed: Callable[[bool], None],
        moved: Callable[[View], None] = lambda _: None,
        looks: Looks | None = None,
    ) -> None:
        """Those are told whether it has gained a mount that it lacked, and of its former view."""
        self.gone: set[str] = set()  # mounts that it has had, and that were surely its own
        self.lacking: dict[str, str] = {}  # with why
        self.has_lost = False  # one of those, since its runs began
        self._spill_dir, self._changed, self._moved = spill_dir, changed, moved
        self._view: View = {}
        self._others: list[View] = []
        self._rivals = Rivals(looks or Looks(lambda _: None), lambda: self._conclude(is_own=False))
        self._changes, self._opened = select.poll(), contextlib.ExitStack()

    @property
    def view(self) -> View:
        """Empty unless the cluster compares them."""
        return views.knowing(self._view, self._rivals.unlike) if self._rivals.unlike else self._view

    def begin(self, is_wanted: bool) -> None:
        """For each scheduler."""
        self.close()
        if is_wanted:
            self._changes = watch(self._opened, self.check)
            self._look()
        elif self._view:
            self._view = {}
            self.hear([])

    def close(self) -> None:
        self._rivals.compare(set())
        self._opened.close()
        self._changes = select.poll()

    def now(self) -> View:
        return describe(self._spill_dir)

    def hear(self, others: list[View]) -> None:
        self.check()
        self._others = others
        self._conclude(is_own=False)

    def check(self) -> bool:
        """Whether what its runs have seen can be believed."""
        if self._changes.poll(0):
            self._look()
        return not self.has_lost

    def has_taken_from(self, client: View, old: View) -> bool:
        """Whether that client's tasks may now find less than they did with that view."""
        before, now = (
            views.lacking_for_client(x, client, lambda _: True) for x in (old, self.view)
        )
        is_less = not (self.gone.isdisjoint(old) and set(now) <= set(before))
        return is_less and views.is_elsewhere(self.view, client)

    def _look(self) -> None:
        old, self._view = self._view, self.now() or self._view
        if old and views.likeness(old) != views.likeness(self._view):
            if views.rivals(old, self._view):
                self._rivals.compare(set())
            left = views.used(old).keys() - self._view.keys()
            own = {x for x in left if x in views.remote(old) or _is_in_private(x)}
            self.gone = self.gone.difference(self._view) | own
            self._moved(old)
            self._conclude(is_own=True)

    def _conclude(self, *, is_own: bool) -> None:
        lacking = dict.fromkeys(views.lacking(self._view, self._others), _WHY)
        rivals = [views.rivals(self._view, theirs) for theirs in self._others]
        self._rivals.compare({rival for own in rivals for rival in own.items()})
        for point, usual in rivals[0].items() if rivals else ():
            if (point, usual) not in self._rivals.alike:
                lacking[point] = _WHY_NOT_IT.format(*map(views.source, (self._view[point], usual)))
        for point in (fresh := lacking.keys() - self.lacking.keys()):
            logger.warning("Taking no task, for want of the mount %s: %s", point, lacking[point])
        if self.lacking and not lacking:
            logger.info("This worker lacks no other's mount, so it takes tasks")
        if is_own or lacking != self.lacking:
            self.has_lost = bool(lacking and (self.has_lost or (is_own and fresh)))
            has_gained, self.lacking = is_own and bool(self.lacking.keys() - lacking), lacking
            self._changed(has_gained)
