"""Virtual environments that take no time to make, each with a library that no worker has."""

import os
import shutil
import site
import sysconfig
import venv
from pathlib import Path

LIBRARY = "analysts_own"


def make(folder: Path, version: int, *, complete: bool = True) -> Path:
    """A ``complete`` one has this process's libraries too."""
    venv.create(folder, symlinks=True)
    if complete:
        inherited = [*os.getenv("PYTHONPATH", "").split(os.pathsep), *site.getsitepackages()]
        lines = [f"import site; site.addsitedir({path!r})\n" for path in inherited if path]
        (libraries(folder) / "inherited.pth").write_text("".join(lines))
    install(folder, version)
    return folder


def libraries(folder: Path) -> Path:
    return Path(sysconfig.get_path("purelib", "venv", {"base": str(folder)}))


def install(folder: Path, version: int, name: str = LIBRARY) -> None:
    for earlier in libraries(folder).glob(f"{name}*"):
        shutil.rmtree(earlier)
    (libraries(folder) / f"{name}-{version}.dist-info").mkdir()
    (libraries(folder) / name).mkdir()
    (libraries(folder) / name / "__init__.py").write_text(f"VERSION = {version}\n")
