"""Find the texts in an image that may be random names: see ``executor.shared_names``."""

import datetime
import itertools
import os
import re
import tempfile
import uuid
from pathlib import PurePath
from typing import Final

from tidegraph.client.image_parts import Part

_MOST_SEARCHED: Final = 2000  # objects of one part
_MOST_FOUND: Final = 64
_IDS: Final = str, PurePath, uuid.UUID, datetime.date


def drawn(parts: list[Part], places: dict[int, str]) -> dict[str, str]:
    """By their places."""
    chance = re.compile(rf"tmp\w{{8}}|[0-9a-f]{{8}}|{os.getpid()}|^{tempfile.gettempdir()}/[^/]+$")
    values = (
        x for part in parts for x in (*(x[-1] for x in part.steps), *part.met[:_MOST_SEARCHED])
    )
    found = (
        (places.get(id(value), repr(text)).replace(":", "."), text)
        for value in values
        if (issubclass(type(value), _IDS) or (type(value) is int and value == os.getpid()))
        and len(text := str(value)) < 300
        and chance.search(text.rpartition("/")[2] if text.count("/") > 2 else text)
    )
    return dict(itertools.islice(found, _MOST_FOUND))
