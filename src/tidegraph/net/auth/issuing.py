"""Keep a newly issued cluster file from the tasks that are running.

No file can be hidden at the instant that it is made. So workers note which folders their tasks see,
and in those a new file is only a link into the scheduler's private folder, which is hidden already.
"""

import contextlib
import hashlib
import json
import os
import secrets
from collections.abc import Sequence
from pathlib import Path

from tidegraph.net.auth.clusterfile import (
    ClusterFile,
    issued_list,
    make_folders,
    private_folder,
    sync_folder,
)


def named_in(*lists: Path) -> set[str]:
    names: set[str] = set()
    for file in lists:
        with contextlib.suppress(OSError):  # it is on another machine, or is another user's
            names.update(map(os.fsdecode, file.read_bytes().splitlines()))
    return names


def note_shown(cluster_file: Path, folders: Sequence[str], but: Sequence[str]) -> None:
    """A line that is lost, as two machines append at once, is added again by the next worker."""
    line, notes = json.dumps([folders, but]), _notes(cluster_file)
    if line not in named_in(notes) and os.access(notes.parent, os.W_OK):
        with notes.open("a") as file:
            file.write(f"\n{line}\n")


def place(issued: ClusterFile, path: Path, cluster_file: Path) -> None:
    def is_shown() -> bool:
        for line in named_in(_notes(cluster_file)):
            with contextlib.suppress(ValueError):  # it was cut short
                shown, hidden = (any(map(name.is_relative_to, x)) for x in json.loads(line))
                if shown and not hidden:
                    return True
        return False

    name = path.parent.resolve() / path.name
    if str(path.resolve()) in named_in(issued_list(cluster_file)) and issued.update(path):
        return
    if not is_shown():
        issued.write(path)
    if is_shown():  # a worker may have joined meanwhile
        issued.write(kept := private_folder(cluster_file).resolve() / f"{_digest(name)}.json")
        make_folders(name.parent)
        draft = name.with_name(f".{name.name}.{secrets.token_hex(8)}")
        draft.symlink_to(kept)
        draft.replace(name)
        sync_folder(name.parent)


def _notes(cluster_file: Path) -> Path:
    return private_folder(cluster_file) / "shown"


def _digest(path: Path) -> str:
    return hashlib.sha256(os.fsencode(path)).hexdigest()[:16]
