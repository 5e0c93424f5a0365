"""Tell the analyst's own code from an installed library's."""

import os
import site
import sys
import sysconfig
from collections.abc import Mapping
from types import FunctionType
from typing import Any, Final

INSTALLED: Final = tuple(
    f"{folder}/"
    for folder in (
        sysconfig.get_path("stdlib"),
        site.getusersitepackages(),
        *site.getsitepackages(),
        os.path.dirname(os.path.dirname(__file__)),
    )
)

SCRIPT: Final = "__main__", "__mp_main__"
"""Its names. It has the second in a child that ``multiprocessing`` has spawned."""


def short_path(file: str) -> str:
    """A library's file, from the folder in which it is installed."""
    return min(map(file.removeprefix, INSTALLED), key=len)


def script_globals() -> dict[str, Any]:
    """Such a child's module has only a copy of those that its functions use."""
    named = vars(sys.modules["__main__"])
    held = list(named.values()) if named.get("__name__") == "__mp_main__" else []
    for value in held:  # which grows
        if type(value) is FunctionType and value.__globals__.get("__name__") == "__mp_main__":
            return value.__globals__
        if issubclass(type(value), type) and value.__module__ == "__mp_main__":
            held += (x for x in vars(value).values() if type(x) is FunctionType)
    return named


def is_analysts(kind: type) -> bool:
    file = getattr(sys.modules.get(kind.__module__), "__file__", None)
    return kind.__module__ in SCRIPT or not str(file).startswith(INSTALLED)


def are_analysts(named: Mapping[str, Any]) -> bool:
    """Whether these are the globals of a script, or of a module that is not installed."""
    module = str(named.get("__name__")).partition(".")[0]
    is_installed = str(named.get("__file__")).startswith(INSTALLED)
    return module in SCRIPT or not (is_installed or module in sys.stdlib_module_names)
