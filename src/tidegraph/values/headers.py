"""How the blobs of ``pieces`` begin, for processes that have no other need of numpy."""

import struct
from typing import Final

PIECES: Final = ord("X")
PIECES_HEADER: Final = struct.Struct("<B7xQ")
"""``PIECES``, and how many runs follow. Each is a first part, a count and a size, as int64."""

BUNDLE_HEADER: Final = struct.Struct("<qqqq")
"""How many runs follow, the bundle's size, and the start and stop of its parts.

The runs are four columns: a split's place, and then as above.
"""

# In place of that number, when nothing follows.
NOT_PIECES: Final = -1  # one of the splits is some other value
TOO_LARGE: Final = -2  # the bundle has more bytes than were wanted


def refusal(reason: int, size: int = BUNDLE_HEADER.size) -> bytes:
    return BUNDLE_HEADER.pack(reason, size, 0, 0)
