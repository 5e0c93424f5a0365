"""Tell the analyst's own code from an installed library's."""

import os
import site
import sys
import sysconfig
from collections.abc import Mapping
from typing import Any, Final

_INSTALLED: Final = tuple(
    f"{folder}/"
    for folder in (
        sysconfig.get_path("stdlib"),
        site.getusersitepackages(),
        *site.getsitepackages(),
        os.path.dirname(os.path.dirname(__file__)),
    )
)


def is_analysts(kind: type) -> bool:
    file = getattr(sys.modules.get(kind.__module__), "__file__", None)
    return kind.__module__ == "__main__" or not str(file).startswith(_INSTALLED)


def are_analysts(named: Mapping[str, Any]) -> bool:
    """Whether these are the globals of a script, or of a module that is not installed."""
    module = str(named.get("__name__")).partition(".")[0]
    is_installed = str(named.get("__file__")).startswith(_INSTALLED)
    return module == "__main__" or not (is_installed or module in sys.stdlib_module_names)
