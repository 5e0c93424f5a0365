"""Where a Zarr chunk lies, by its key. Executors use this before they have imported numpy."""

import re

from tidegraph.protocol.targets import Box, meet


def cell_of(key: str) -> Box | None:
    """The key is within its array. A folder's gives the first axes, and metadata's ``None``."""
    indexes = [part for part in re.split("[./]", key) if part != "c"]
    return [(int(x), int(x)) for x in indexes] if all(map(str.isdecimal, indexes)) else None


def has_chunk(box: Box, key: str) -> bool:
    return (cell := cell_of(key)) is not None and meet(box, cell)
