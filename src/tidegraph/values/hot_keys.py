"""What an executor does for a shuffle whose keys are uneven. Anywhere else these do nothing."""

from collections.abc import Callable
from typing import Final

STREAM: Final = "hot key"
"""Of a ``Printed`` whose text is a key, and whose category is its number of rows in one split."""

report: Callable[[str, int], object] = lambda _key, _rows: None  # noqa: E731
room_on_disk: Callable[[int], memoryview | None] = lambda _size: None  # noqa: E731
"""So many bytes, unless there is room for them in memory."""
