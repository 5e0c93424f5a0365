"""Let tasks import the analyst's own modules: from the same folders, or from a shipped archive."""

import functools
import importlib.util
import io
import os
import site
import sys
import sysconfig
import zipfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from types import ModuleType

import xxhash

from tidegraph.client import notices
from tidegraph.errors import GraphError
from tidegraph.graph.recipes import settings
from tidegraph.graph.recipes.environment import Environment

Module = ModuleType | str | os.PathLike[str]
"""A module or package, its name, or its path."""


def describe(address: str, archive: bytes) -> Environment:
    """The environment for a graph. A cluster on loopback can see this machine's folders."""
    digest = xxhash.xxh3_128_hexdigest(archive) if archive else ""
    captured = settings.capture(notices.warn_ignored)
    try:
        cwd = os.getcwd()
    except FileNotFoundError:
        cwd = ""
    if not address.startswith(("127.", "[::1]", "localhost:")):
        return Environment(cwd=cwd, modules=digest, settings=captured)
    own, order = _search_path(tuple(sys.path), cwd)
    return Environment(own, cwd, digest, order if own else (), captured)


@functools.lru_cache(maxsize=1)
def _search_path(path: tuple[str, ...], cwd: str) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """The entries of ``sys.path`` that a worker would not have of its own accord, and all."""
    installed = [sysconfig.get_path("stdlib"), site.getusersitepackages(), *site.getsitepackages()]
    ours = Path(__file__).parents[2]
    entries = dict.fromkeys(Path(os.path.normpath(os.path.join(cwd, entry))) for entry in path)
    own = tuple(
        str(entry)
        for entry in entries
        if entry != ours and entry.exists() and not any(map(entry.is_relative_to, installed))
    )
    return own, tuple(map(str, entries))


def archive_modules(modules: Iterable[Module]) -> bytes:
    """A zip archive of these modules' files. Equal files give equal bytes."""
    files = dict(file for module in modules for file in _files(_locate(module)))
    if not files:
        return b""
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        for name, path in sorted(files.items()):
            content = b"" if name.endswith("/") else path.read_bytes()
            archive.writestr(zipfile.ZipInfo(name), content, zipfile.ZIP_DEFLATED)
    return buffer.getvalue()


def _locate(module: Module) -> Path:
    """The file or folder to ship. A submodule brings its whole package."""
    if isinstance(module, ModuleType):
        name = module.__name__
    else:
        name = os.fspath(module)
        if not isinstance(module, str) or os.sep in name or name.endswith(".py"):
            if not os.path.exists(name):
                raise GraphError(f"cannot ship {name}: there is no such file or folder")
            return Path(name).resolve()
    top = name.partition(".")[0]
    spec = getattr(sys.modules.get(top), "__spec__", None)
    if top not in sys.modules:
        spec = importlib.util.find_spec(top)
    if spec is not None and spec.submodule_search_locations:
        return Path(next(iter(spec.submodule_search_locations)))
    if spec is None or not (spec.origin or "").endswith(".py"):
        raise GraphError(f"cannot ship module {name!r}: its Python source cannot be found")
    return Path(str(spec.origin))


def _files(root: Path) -> Iterator[tuple[str, Path]]:
    # Folders get entries too, without which a namespace package cannot be imported from a zip.
    for path in [root, *root.rglob("*")]:
        parts = path.relative_to(root.parent).parts
        if not any(part == "__pycache__" or part.startswith(".") for part in parts):
            yield "/".join(parts) + ("/" if path.is_dir() else ""), path
