"""Awkward folders, and what Tidegraph keeps for a folder out of sight."""

import contextlib
import os
from pathlib import Path

import pytest

from tidegraph.filesystem import homes


def kept_for(top: Path) -> list[Path]:
    """The fences and staging folders of this folder, and of those in it."""
    return [x for stand_in in _stand_ins(top) for x in stand_in.glob(".*")]


def names_any_of(folder: object, arguments: tuple[object, ...]) -> bool:
    """For an audit hook: whether a call is about this folder, or about a fence or a draft."""
    return str(folder) in str(arguments) or f"/{homes.HOME}/" in str(arguments)


def leftovers(top: Path) -> list[Path]:
    return [*top.rglob("*.tidegraph*"), *_stand_ins(top)]


def _stand_ins(top: Path) -> list[Path]:
    return [Path(x) for x, *_ in homes.stand_ins(folder for folder, *_ in os.walk(top))]


def sticky(folder: Path) -> None:
    folder.chmod(0o1700)


def crowded(folder: Path) -> None:
    """It takes no more extended attributes."""
    with contextlib.suppress(OSError):
        for number in range(2000):
            os.setxattr(folder, f"user.{number}", b"x")
        pytest.skip("this file system has room for any number of attributes")
