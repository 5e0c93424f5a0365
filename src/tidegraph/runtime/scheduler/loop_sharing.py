"""Sharing a saturated scheduler's time between its core and bulk data.

Each turn of the event loop moves only so much over a link, whether the core's step before it took
a millisecond or a second. So after a long step, the next waits while bulk data is moving, for up to
three times as long as that step took.
"""

from collections.abc import Callable
from typing import Final

_LONG_SECONDS: Final = 0.04
_MOST_SECONDS: Final = 0.3  # a step that took longer was held up, and the next is overdue
_BULK_SHARE: Final = 3
_QUIET_SHARE: Final = 0.25  # of the step's time: when no piece has moved for that, none is coming


class TurnSharing:
    def __init__(self, pieces: Callable[[], int]) -> None:
        """``pieces`` counts the bulk data that has moved."""
        self._pieces = pieces
        self._seen = 0
        self._until = self._quiet = self._quiet_at = 0.0

    def stepped(self, began: float, ended: float, *, expects_more: bool = False) -> None:
        """If a transfer is known to be unfinished, its next piece has as long as the step took."""
        seconds = ended - began
        self._until = (
            ended + _BULK_SHARE * min(seconds, _MOST_SECONDS) if seconds >= _LONG_SECONDS else 0.0
        )
        self._quiet = seconds if expects_more else _QUIET_SHARE * seconds
        self._quiet_at = ended + seconds if expects_more else 0.0

    def must_wait(self, now: float) -> bool:
        """Whether the core's next step must."""
        if now >= self._until:
            return False
        if (pieces := self._pieces()) != self._seen:
            self._seen, self._quiet_at = pieces, now + self._quiet
        return now < self._quiet_at
