"""Find the texts in an image that may be random names: see ``executor.shared_names``."""

import datetime
import itertools
import os
import re
import tempfile
import uuid
import weakref
from collections.abc import Iterator
from pathlib import PurePath
from typing import Final

from tidegraph.client.image_parts import Part

_MOST_SEARCHED: Final = 2000  # objects of one part
_MOST_FOUND: Final = 64
_IDS: Final = str, PurePath, uuid.UUID, datetime.date

_found: Final = weakref.WeakKeyDictionary[Part, list[tuple[int, str]]]()


def drawn(parts: list[Part], places: dict[int, str]) -> dict[str, str]:
    """By their places."""
    _found.update({part: list(_search(part)) for part in parts if part not in _found})
    texts = itertools.islice((x for part in parts for x in _found[part]), _MOST_FOUND)
    return {places.get(identity, repr(x)).replace(":", "."): x for identity, x in texts}


def _search(part: Part) -> Iterator[tuple[int, str]]:
    chance = re.compile(rf"tmp\w{{8}}|[0-9a-f]{{8}}|{os.getpid()}|^{tempfile.gettempdir()}/[^/]+$")
    for value in (*(x[-1] for x in part.steps), *part.met[:_MOST_SEARCHED]):
        is_id = issubclass(type(value), _IDS) or (type(value) is int and value == os.getpid())
        text = str(value) if is_id else ""
        if len(text) < 300 and chance.search(
            text.rpartition("/")[2] if text.count("/") > 2 else text
        ):
            yield id(value), text
