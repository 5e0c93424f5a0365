"""The record: a file of JSON lines for each process. Each has its ``event``, and a time ``t``."""

import json
import os
import time
from pathlib import Path


class Recorder:
    """A line is one ``write``, so threads may share it, and a kill loses none."""

    def __init__(self, folder: Path, name: str):
        self._file = os.open(folder / "record" / name, os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    def __call__(self, event: str, **fields) -> None:
        line = json.dumps({"event": event, "t": time.time()} | fields, default=repr)
        os.write(self._file, f"{line}\n".encode())


def read(folder: Path) -> list[dict]:
    texts = [path.read_text() for path in (folder / "record").iterdir()]
    lines = [line for text in texts for line in text.split("\n")[:-1]]
    return sorted(map(json.loads, lines), key=lambda event: event["t"])
