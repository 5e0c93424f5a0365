"""Which release this is, and which Python and libraries run it."""

import contextlib
import functools
import re
import sys
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Final, NamedTuple

VERSION = "0.5.0"

PYTHON = "Python {}.{}".format(*sys.version_info)
"""Functions travel as bytecode, which only processes that agree on this can run."""

_UNLISTED: Final = frozenset({"pip", "setuptools", "wheel", "uv", "tidegraph"})
_TOP_LEVEL: Final = re.compile(r"^(\w+)(?:/[^,]*)?\.(?:py|[\w.-]*so),", re.MULTILINE)


class Installed(NamedTuple):
    at: int  # when this process looked, in nanoseconds
    versions: dict[str, str]


@functools.cache
def installed() -> Installed:
    return Installed(time.time_ns(), versions_in(sys.path))


def library_versions() -> dict[str, str]:
    return installed().versions


def versions_in(folders: Iterable[str]) -> dict[str, str]:
    """Python's, and that of every installed library, by each name that it is imported as.

    Several may share a namespace package. Each but the first is then under ``package/library``.
    """
    import platform

    versions = {"python": platform.python_version(), "tidegraph": VERSION}
    first: dict[str, str] = {}
    for folder in filter(None, folders):
        # By the folders' names, since ``importlib.metadata`` would take a third of a second.
        for info in sorted(Path(folder).glob("*-*.*-info")):
            name, version, *_ = info.stem.split("-")
            for module in () if name in _UNLISTED else _modules_of(info) or [name.lower()]:
                library = name.lower().replace(".", "_")
                is_first = first.setdefault(module, library) == library
                versions.setdefault(module if is_first else f"{module}/{library}", version)
    return versions


def versions_of(module: str, versions: dict[str, str]) -> dict[str, str]:
    return {name: x for name, x in versions.items() if name.partition("/")[0] == module}


def _modules_of(info: Path) -> list[str]:
    with contextlib.suppress(OSError, ValueError):
        return (info / "top_level.txt").read_text().split()
    with contextlib.suppress(OSError, ValueError):
        return sorted(set(_TOP_LEVEL.findall((info / "RECORD").read_text())))
    return []


def environment_of(versions: dict[str, str]) -> dict[str, str]:
    """The same, without the differences that cannot matter: Python's patch releases."""
    minor = {"python": ".".join(versions["python"].split(".")[:2])} if "python" in versions else {}
    return versions | minor
