"""Folders in which a fence is hard to conceal."""

import contextlib
import os
from pathlib import Path

import pytest


def sticky(folder: Path) -> None:
    folder.chmod(0o1700)


def crowded(folder: Path) -> None:
    """It takes no more extended attributes."""
    with contextlib.suppress(OSError):
        for number in range(2000):
            os.setxattr(folder, f"user.{number}", b"x")
        pytest.skip("this file system has room for any number of attributes")
