"""The catalogue of bugs, and how one is put into a copy of the package and run."""

import os
import shutil
import signal
import subprocess
import sys
import tomllib
from dataclasses import dataclass
from importlib.resources import files
from importlib.util import cache_from_source
from pathlib import Path

PACKAGE = Path(str(files("tidegraph")))
REPOSITORY = Path(__file__).parents[2]
# For one process. Single tests and seeds have shorter limits of their own.
PROCESS_SECONDS = 1800


class NoVerdictError(Exception):
    """A bug was not planted, or its run timed out or crashed. That is never a catch."""


class StalePatchError(NoVerdictError):
    """The code has moved on, and the bug must be carried along."""


@dataclass(frozen=True)
class Edit:
    file: str
    old: str
    new: str


@dataclass(frozen=True)
class Bug:
    name: str
    story: str
    edits: tuple[Edit, ...]
    tests: str = ""  # outside the cores: the file or folder of tests that must catch it
    seeds: str = ""  # these two are explained in ``bugs.toml``
    model: str = ""

    def sources(self, package: Path) -> dict[str, str]:
        """The files that this bug changes, with the bug in them."""
        changed: dict[str, str] = {}
        for edit in self.edits:
            where = f"NOT PLANTED: {self.name}: {edit.file}"
            try:
                text = changed.get(edit.file) or (package / edit.file).read_text()
                if (count := text.count(edit.old)) != 1:
                    raise StalePatchError(f"{where} has {count} of {edit.old!r}")
                changed[edit.file] = text.replace(edit.old, edit.new)
                compile(changed[edit.file], edit.file, "exec")
            except (FileNotFoundError, SyntaxError) as error:
                raise StalePatchError(f"{where}: {error}") from error
        return changed

    def plant(self, package: Path, folder: Path) -> None:
        """Make ``folder`` a place to import a faulty ``tidegraph`` from."""
        copy = copy_package(package, folder)
        for file, text in self.sources(package).items():
            (copy / file).write_text(text)
            Path(cache_from_source(copy / file)).unlink(missing_ok=True)


def copy_package(package: Path, folder: Path) -> Path:
    """With its bytecode, or every process would compile it all again."""
    return Path(shutil.copytree(package, folder / "tidegraph"))


def run_python(copy: Path, *arguments: object) -> subprocess.CompletedProcess[str]:
    """Run Python with ``tidegraph`` imported from ``copy``."""
    try:
        ran = subprocess.run(
            [sys.executable, *map(str, arguments)],
            cwd=REPOSITORY,
            env=os.environ | {"PYTHONPATH": str(copy), "COLUMNS": "1000"},
            capture_output=True,
            text=True,
            errors="replace",
            timeout=PROCESS_SECONDS,
        )
    except subprocess.TimeoutExpired:
        raise NoVerdictError(f"TIMED OUT: {copy.name} ran for {PROCESS_SECONDS} s") from None
    if ran.returncode == -signal.SIGVTALRM:
        raise NoVerdictError(f"TIMED OUT: {copy.name} used up its processor time")
    return ran


def output_of(copy: Path, *arguments: object) -> str:
    """What a program printed, if it ran to its end."""
    ran = run_python(copy, *arguments)
    if ran.returncode:
        raise crashed(copy, ran)
    return ran.stdout


def crashed(copy: Path, ran: subprocess.CompletedProcess[str]) -> NoVerdictError:
    last = (ran.stdout + ran.stderr).splitlines()[-20:]
    return NoVerdictError("\n    ".join([f"CRASHED: {copy.name}, with {ran.returncode}", *last]))


def catalogue() -> list[Bug]:
    """The bugs in the cores, which are the simulator's to catch."""
    return _read("bugs.toml", "core/")


def driver_catalogue() -> list[Bug]:
    return _read("driver_bugs.toml", "")


def _read(file: str, root: str) -> list[Bug]:
    entries = tomllib.loads(Path(__file__).with_name(file).read_text())
    bugs = []
    for name, entry in entries.items():
        story, also = entry.pop("story"), entry.pop("also", None)
        catchers = [entry.pop(key, "") for key in ("tests", "seeds", "model")]
        edits = [Edit(root + e["file"], e["old"], e["new"]) for e in (entry, also) if e]
        bugs.append(Bug(name, story, tuple(edits), *catchers))
    return bugs
