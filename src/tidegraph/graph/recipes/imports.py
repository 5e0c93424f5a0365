"""Note how the script imported each of the analyst's own modules, for executors to do likewise.

This starts when ``tidegraph`` is imported. Earlier imports are taken to have happened just then.
"""

import contextlib
import functools
import os
import re
import site
import sys
import zlib
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from pathlib import Path
from types import ModuleType
from typing import Any, Final, NamedTuple

from tidegraph.graph.recipes import surroundings

INSTALLED: Final = (
    os.path.dirname(os.__file__),
    site.getusersitepackages(),
    *site.getsitepackages(),
)
NOT_OWN: Final = tuple(f"{x}/" for x in (*INSTALLED, Path(__file__).parents[2]))


class Import(NamedTuple):
    number: int  # rises with each reload
    source: int  # a checksum
    cwd: str
    surroundings: dict[str, Any]


_latest: Final[dict[str, Import]] = {}


def watch() -> None:
    for module in own_modules().values():
        latest(module)
    sys.meta_path.insert(0, _Watcher())


def withdraw() -> None:
    sys.meta_path[:] = [finder for finder in sys.meta_path if type(finder) is not _Watcher]


def own_modules() -> dict[str, ModuleType]:
    """Those that Python's own loader ran from source, as it would in an executor."""
    return {
        name: module
        for name, module in sys.modules.copy().items()
        if type(module) is ModuleType
        and _is_own(spec := vars(module).get("__spec__"))
        and getattr(spec, "name", None) == name
    }


def latest(module: ModuleType) -> Import:
    if (spec := vars(module)["__spec__"]).name not in _latest:
        _note(spec)
    return _latest[spec.name]


def _is_own(spec: Any) -> bool:
    """Not if an installer put it there, wherever that is, as with ``pip install --target``."""
    if type(spec) is not ModuleSpec or type(spec.loader) is not SourceFileLoader:
        return False
    if (file := str(spec.origin)).startswith(NOT_OWN) or "/site-packages/" in file:
        return False
    depth = spec.name.count(".") + 1 + file.endswith("/__init__.py")
    return spec.name.partition(".")[0] not in _installed_in(file.rsplit("/", depth)[0])


@functools.cache
def _installed_in(folder: str) -> set[str]:
    """A project that is installed in place has no such record beside it."""
    names = set()
    with contextlib.suppress(OSError, ValueError):
        for info in (x for x in os.listdir(folder) if x.endswith(".dist-info")):
            with contextlib.suppress(OSError, ValueError):
                names.update(re.findall(r"(?m)^\w+", Path(folder, info, "RECORD").read_text()))
    return names


def _note(spec: Any) -> None:
    source, cwd = 0, ""
    with contextlib.suppress(OSError):
        source = zlib.crc32(spec.loader.get_data(spec.loader.path))
        cwd = os.getcwd()
    number = _latest[spec.name].number + 1 if spec.name in _latest else 0
    _latest[spec.name] = Import(number, source, cwd, surroundings.read())


class _Watcher:
    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> None:
        if path is None or not all(f"{folder}/".startswith(NOT_OWN) for folder in path):
            spec = PathFinder.find_spec(name, path) or getattr(target, "__spec__", None)
            if _is_own(spec):
                _note(spec)
