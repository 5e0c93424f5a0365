"""The catalogue of bugs, and how one is put into a copy of the package."""

import shutil
import tomllib
from dataclasses import dataclass
from importlib.resources import files
from pathlib import Path

PACKAGE = Path(str(files("tidegraph")))


class StalePatchError(Exception):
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
            text = changed.get(edit.file) or (package / edit.file).read_text()
            if (count := text.count(edit.old)) != 1:
                raise StalePatchError(f"{self.name}: {edit.file} has {count} of {edit.old!r}")
            changed[edit.file] = text.replace(edit.old, edit.new)
            compile(changed[edit.file], f"{self.name}: {edit.file}", "exec")
        return changed

    def plant(self, package: Path, folder: Path) -> None:
        """Make ``folder`` a place to import a faulty ``tidegraph`` from."""
        copy = copy_package(package, folder)
        for file, text in self.sources(package).items():
            (copy / file).write_text(text)


def copy_package(package: Path, folder: Path) -> Path:
    skip = shutil.ignore_patterns("__pycache__")
    return Path(shutil.copytree(package, folder / "tidegraph", ignore=skip))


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
