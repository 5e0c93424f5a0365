"""Chunks on their way to a file's one writer, kept on disk so that no process holds them all.

A piece is named by a hash of its content. So a repeated run returns the same name, a stale one
cannot overwrite anything that is wanted, and damage is noticed. The hash is a cryptographic one
because pieces are pickles, in a folder that other users may be able to write to.
"""

import hashlib
import os
import pickle
from typing import Any

import cloudpickle

from tidegraph.writes import staging


def save(folder: str, value: Any) -> str:
    data = cloudpickle.dumps(value, pickle.HIGHEST_PROTOCOL)
    name = hashlib.sha256(data).hexdigest()
    partial = staging.temporary(folder)
    try:
        with open(partial, "xb") as file:
            file.write(data)
    except FileNotFoundError:
        reason = "the file must be on storage that every worker can reach, and still be its turn"
        raise FileNotFoundError(f"this worker cannot see {folder}: {reason}") from None
    staging.sync(partial)  # since a record that it is done may outlast a power cut
    os.replace(partial, os.path.join(folder, name))
    staging.sync(folder)
    return name


def load(folder: str, name: str) -> Any:
    with open(os.path.join(folder, name), "rb") as file:
        data = file.read()
    if hashlib.sha256(data).hexdigest() != name:
        raise OSError(f"a chunk was damaged while it waited in {folder}")
    return pickle.loads(data)


def send(folder: str | None, value: Any) -> tuple[str | None, Any]:
    """For the client: as a piece if this worker can write to its folder, and else as it is."""
    if folder is not None and os.access(folder, os.W_OK):
        return save(folder, value), None
    return None, value


def receive(folder: str, sent: tuple[str | None, Any]) -> Any:
    name, value = sent
    return value if name is None else load(folder, name)
