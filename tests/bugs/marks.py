"""How a test says that it shows an open bug."""

import pytest


class BugShows(AssertionError):
    """The only failure that is expected. Any other means that the test could not tell."""


def open_bug(reason: str, varies: bool = False):
    return pytest.mark.xfail(reason=reason, raises=BugShows, strict=not varies)


def expect(behaves: object, otherwise: str) -> None:
    if not behaves:
        raise BugShows(otherwise)
