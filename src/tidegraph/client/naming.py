"""What a job is called, unless its user says: ``nightly.py:12 → out/anomaly.zarr``.

Administrators see the name, so it holds no source text, and of a URL only the end of its path.
"""

import inspect
import os
import posixpath
import sys
from collections.abc import Iterable
from types import FrameType
from typing import Any
from urllib.parse import urlsplit

from tidegraph.filesystem.anchors import HOME
from tidegraph.values import authors


def script_name() -> str:
    """Or the notebook's, which Jupyter gives to its kernels."""
    path = getattr(sys.modules["__main__"], "__file__", None) or os.environ.get("JPY_SESSION_NAME")
    folder, file = os.path.split(path or "python")
    return os.path.basename(folder) if file == "__main__.py" else file


def job_name(written: Iterable[str]) -> str:
    """By the innermost line of the user's that is running, and the paths that the job writes."""
    frame = inspect.currentframe()
    while frame is not None and not authors.are_analysts(frame.f_globals):
        frame = frame.f_back
    place = script_name() if frame is None else _place(frame)
    paths = [(urlsplit(x).path if "://" in x else x).lstrip("/") for x in written]
    shared = posixpath.commonpath(paths or [""])
    steps = f"/{shared}/".rpartition(f"/{HOME}/")[2].strip("/").split("/")  # drafts lie far off
    output = "/".join([x for x in steps if ".tidegraph-" not in x][-2:])  # not a draft's folder
    return f"{place} → {output}" if output else place


def ipython() -> Any:
    """The running shell, or None. Another thread may be half way through importing it."""
    return getattr(sys.modules.get("IPython"), "get_ipython", lambda: None)()


def _place(frame: FrameType) -> str:
    file = frame.f_code.co_filename
    if (shell := ipython()) is not None and (cell := shell.compile.format_code_name(file)):
        return f"{script_name()} {cell[1]}:{frame.f_lineno}"
    return f"{os.path.basename(file)}:{frame.f_lineno}"
