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

    def sources(self, package: Path) -> dict[str, str]:
        """The files of the core that this bug changes, with the bug in them."""
        changed: dict[str, str] = {}
        for edit in self.edits:
            text = changed.get(edit.file) or (package / "core" / edit.file).read_text()
            if (count := text.count(edit.old)) != 1:
                raise StalePatchError(f"{self.name}: {edit.file} has {count} of {edit.old!r}")
            changed[edit.file] = text.replace(edit.old, edit.new)
            compile(changed[edit.file], f"{self.name}: {edit.file}", "exec")
        return changed

    def plant(self, package: Path, folder: Path) -> None:
        """Make ``folder`` a place to import a faulty ``tidegraph`` from."""
        copy = copy_package(package, folder)
        for file, text in self.sources(package).items():
            (copy / "core" / file).write_text(text)


def copy_package(package: Path, folder: Path) -> Path:
    skip = shutil.ignore_patterns("__pycache__")
    return Path(shutil.copytree(package, folder / "tidegraph", ignore=skip))


def catalogue() -> list[Bug]:
    entries = tomllib.loads(Path(__file__).with_name("bugs.toml").read_text())
    bugs = []
    for name, entry in entries.items():
        story, also = entry.pop("story"), entry.pop("also", None)
        bugs.append(Bug(name, story, tuple(Edit(**edit) for edit in (entry, also) if edit)))
    return bugs
