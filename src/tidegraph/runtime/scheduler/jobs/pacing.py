"""Repeat some work as often as a share of the scheduler's time allows."""

import contextlib
import time
from collections.abc import Iterator


class Pacer:
    def __init__(self) -> None:
        self.due_at = 0.0  # until the work has been done once
        self._last_cost = 0.0

    @contextlib.contextmanager
    def spending(self, share: float) -> Iterator[None]:
        """The cheaper of the last two times counts, since one may include a pause of any length."""
        began = time.monotonic()
        yield
        cost = time.monotonic() - began
        self.due_at, self._last_cost = began + min(cost, self._last_cost) / share, cost
