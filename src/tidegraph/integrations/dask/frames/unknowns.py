"""What may be unknown of a dataframe whose rows are the serial ones: see ``unknown_divisions``."""

import contextlib
import enum
from collections.abc import Iterator
from contextvars import ContextVar
from typing import Final


class Unknown(enum.Flag):
    ENDS = enum.auto()  # of the partitions
    COUNT = enum.auto()  # of the partitions
    INDEX = enum.auto()  # since it counts the rows of each partition
    ORDER = enum.auto()  # of the rows
    GROUPS = enum.auto()  # their order, unless they first appear in order


ENDS, COUNT, INDEX, ORDER, GROUPS = Unknown
NOTHING: Final = Unknown(0)
PARTITIONS: Final = ENDS | COUNT

is_unjudged: Final = ContextVar("is_unjudged", default=False)


@contextlib.contextmanager
def unjudged() -> Iterator[None]:
    """Inside this, ``unknown_divisions`` refuses nothing.

    It is for what has been judged already, or is looked at to choose the ends of a later step.
    """
    before = is_unjudged.set(True)
    try:
        yield
    finally:
        is_unjudged.reset(before)
