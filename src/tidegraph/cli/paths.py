"""Paths as people type them. No shell has seen one that comes from a file or a variable."""

import os
import re
from pathlib import Path
from typing import Any, Final

import click

# A path that is like one of these is taken at its word only if it exists.
_NOT_A_PATH: Final = re.compile(r"""^[\s"'\[]|\s$|://""")
_NOT_ONE_PATH: Final = re.compile(r"""[\s"',;*?\[\]{}]""")
_LOOK_SECONDS: Final = 2.0
_VARIABLE: Final = re.compile(r"\$\{?(\w*)")


def expanded(text: str) -> str:
    """With ``~`` and variables replaced, as by a shell. Raises ``ValueError``."""
    path = os.path.expandvars(os.path.expanduser(text))
    if (path != text or _NOT_A_PATH.search(text) or "$" in text) and os.path.lexists(text):
        if not os.path.lexists(path):
            raise ValueError(f"{text!r} means {path}: move {os.path.abspath(text)} there")
        return path
    if unset := [name for name in _VARIABLE.findall(text) if not os.environ.get(name)]:
        raise ValueError(f"${unset[0]} is not set, in {text!r}")
    if not path or path.startswith("~") or "${" in path or _NOT_A_PATH.search(path):
        raise ValueError(f"{text!r} is not a path on this machine")
    return path


def several(text: str) -> list[Path]:
    """They are separated as in ``$PATH``."""
    is_one = "://" in text or (os.pathsep in text and os.path.lexists(text))
    parts = [] if is_one else list(filter(None, text.split(os.pathsep)))
    paths = list(map(expanded, parts or [text]))
    for path in paths:
        if (_NOT_ONE_PATH.search(path) or os.pathsep in path) and not os.path.lexists(path):
            raise ValueError(
                f"there is no {path!r}: separate paths with {os.pathsep!r}, and use no patterns"
            )
    return list(map(Path, paths))


def bucket(text: str) -> str:
    """Raises ``ValueError`` unless it is the URL of remote storage, whose library is installed."""
    import fsspec

    if not (url := re.fullmatch(r"(\w+)://[^/\s*?\[][^\s*?\[]*", text)):
        raise ValueError(f"{text!r} is not a URL such as s3://bucket/prefix")
    if url[1] in ("file", "local", "memory"):
        raise ValueError(f"{text!r} is no bucket: give a folder to --checkpoint-dir")
    try:
        fsspec.get_filesystem_class(url[1])
    except ImportError as error:
        raise ValueError(str(error)) from None
    return text


class _Path(click.Path):
    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        try:
            return super().convert(expanded(value) if isinstance(value, str) else value, param, ctx)
        except ValueError as error:
            self.fail(str(error), param, ctx)


class _Storage(_Path):
    """It may hang, and a scheduler can start without it."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        from tidegraph.runtime.checkpoints.threads import DaemonPool

        look = DaemonPool(1, "tidegraph-options").submit(super().convert, value, param, ctx)
        try:
            return look.result(_LOOK_SECONDS)
        except TimeoutError:
            return Path(os.path.expandvars(os.path.expanduser(value)))


STORAGE: Final = _Storage(file_okay=False, path_type=Path)
FOLDER: Final = _Path(file_okay=False, path_type=Path)
FILE: Final = _Path(dir_okay=False, path_type=Path)
EXISTING_FILE: Final = _Path(exists=True, dir_okay=False, path_type=Path)
