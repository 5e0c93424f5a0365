"""Start one of Tidegraph's own programs in a new Python, which inherits nothing of this one's."""

import sys
from pathlib import Path


def python_command(module: str, *arguments: object) -> list[str]:
    """The command that calls ``module.main()`` from this copy of Tidegraph, installed or not."""
    root = str(Path(__file__).parents[2])
    program = f"""import sys
if {root!r} not in sys.path: sys.path.insert(0, {root!r})
from {module} import main; main()"""
    return [sys.executable, "-P", "-c", program, *map(str, arguments)]
