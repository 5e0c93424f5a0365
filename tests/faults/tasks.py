"""Tasks that record their runs in a file, so that no test takes the cluster's word for them."""

import hashlib
import os
import time
from ast import literal_eval
from collections import Counter
from pathlib import Path
from typing import Any, NamedTuple

from tidegraph import current_task
from tidegraph.runtime.executor.files.recording import unrecorded


class Run(NamedTuple):
    key: Any
    token: int
    worker: int  # pid
    executor: int


class Diary:
    """Wraps functions so that each start is recorded, and each waits until it is let through."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._file = folder / "runs"
        self._file.touch()

    def note(self, value: Any = None, *_: Any) -> Any:
        task = current_task()
        with unrecorded(), self._file.open("a") as file:
            file.write(f"{(task.key, task.fencing_token, os.getppid(), os.getpid())}\n")
        return value

    def wait(self, gate: str, value: Any = None, *_: Any) -> Any:
        self.note()
        while not (self.folder / gate).exists():
            time.sleep(0.01)
        return value

    def draw(self, size: int = 16) -> bytes:
        return self.note(os.urandom(size))

    def open(self, *gates: str) -> None:
        for gate in gates:
            (self.folder / gate).touch()

    def runs(self, key: Any = None) -> list[Run]:
        """Every run so far of one key, of the tuples that begin with it, or of everything."""
        runs = [Run(*literal_eval(line)) for line in self._file.read_text().split("\n")[:-1]]
        return [r for r in runs if key in (None, r.key) or (key,) == r.key[:1]]

    def repeats(self) -> dict[Any, int]:
        return {key: n for key, n in Counter(run.key for run in self.runs()).items() if n > 1}


def blend(label: str, size: int, *inputs: bytes) -> bytes:
    """Bytes that depend on the label and on every byte of every input."""
    return hashlib.sha256(b"".join([label.encode(), *inputs])).digest() * (size // 32)


def cell(diary: Diary, layer: int, label: str, size: int, *inputs: bytes) -> bytes:
    diary.wait(f"layer-{layer}")
    time.sleep(0.002)
    return blend(label, size, *inputs)


def beat(path, seconds, value, until=None):
    """Takes this long, or lasts until a file exists, and keeps saying that it is running."""
    task, start = current_task(), time.time()
    while True:
        with unrecorded(), open(path, "a") as file:
            file.write(f"{(task.key, os.getppid(), start, time.time())}\n")
        if time.time() > start + seconds or (until and until.exists()):
            return value
        time.sleep(0.05)
