"""The variables that a task's command asks for, as far as its text and the analyst's scripts show.

A program copies all of its variables as it starts, so nothing else could tell which it uses.
"""

import contextlib
import os
import re
import sys
from typing import Any, Final

from tidegraph.usercode import readers

_EXPANDED: Final = re.compile(r"\$\{?(\w+)")
_LOOKED_UP: Final = re.compile(r"""(?i)env(?:iron)?(?:\.get)?\s*[(\[{]\s*["'](\w+)["']""")
_ASSIGNED: Final = re.compile(r"(?m)^\s*(?:export\s+)?(\w+)=(?!.*\$\{?\1\b)")
_SUFFIXES: Final = ".sh", ".bash", ".csh", ".py", ".R", ".ncl", ".pl", ".jl"
_INSTALLED: Final = "/usr/", "/bin/", f"{sys.prefix}/", f"{sys.base_prefix}/"
_LONGEST: Final = 1 << 20  # bytes of a script


def variables_in(command: Any, is_for_a_shell: bool, cwd: Any = None) -> set[str]:
    """Other than credentials and libraries' own settings, which stay the worker's."""
    given = command if isinstance(command, list | tuple) else [command]
    words = [os.fsdecode(x) for x in given if isinstance(x, str | bytes | os.PathLike)]
    texts = words if is_for_a_shell or "-c" in words else []
    words = [*words, *(x for text in texts for x in re.findall(r"[^\s;&|()<>'\"]+", text))]
    folder = os.fsdecode(cwd or "")
    texts = [*texts, *(_script_at(os.path.join(folder, x)) for x in set(words))]
    found = set[str]()
    for text in texts:
        found |= {*_EXPANDED.findall(text)}.difference(_ASSIGNED.findall(text))
        found.update(_LOOKED_UP.findall(text))
    return {x for x in found if not readers.is_left_to_the_worker(x)}


def _script_at(path: str) -> str:
    with contextlib.suppress(OSError, ValueError):
        is_named = path.endswith(_SUFFIXES)
        may_be_one = is_named or ("/" in path and "." not in os.path.basename(path))
        is_own = may_be_one and not os.path.abspath(path).startswith(_INSTALLED)
        if is_own and os.path.isfile(path) and (is_named or os.access(path, os.X_OK)):
            with open(path, "rb") as file:
                if (start := file.read(2)) == b"#!" or is_named:
                    return os.fsdecode(start + file.read(_LONGEST))
    return ""
