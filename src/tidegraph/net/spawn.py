"""Start one of Tidegraph's own programs in a new Python, which inherits nothing of this one's."""

import os
import sys
from pathlib import Path
from typing import Final

NOWHERE: Final = "/proc"
"""A folder that always exists, and in which nothing can be made."""


def working_folder() -> str:
    """Its name, even if it has been removed."""
    try:
        return os.getcwd()
    except OSError:
        return os.readlink("/proc/self/cwd").removesuffix(" (deleted)")


def folder_to_start_in() -> str:
    """Python may not start in one that has been removed."""
    return folder if os.access(folder := working_folder(), os.X_OK) else NOWHERE


def python_command(module: str, *arguments: object) -> list[str]:
    """The command that calls ``module.main()`` from this copy of Tidegraph, installed or not."""
    root = str(Path(__file__).parents[2])
    program = f"""import sys
if {root!r} not in sys.path: sys.path.insert(0, {root!r})
from {module} import main; main()"""
    return [sys.executable, "-P", "-c", program, *map(str, arguments)]
