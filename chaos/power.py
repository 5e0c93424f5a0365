"""A scheduler whose power can be cut: ``python -m chaos.power`` takes ``tidegraph``'s arguments.

It notes how much of its state's log each sync has covered. Once it has been killed, ``cut`` takes
away what the disk need not have kept.
"""

import contextlib
import os
import random
import runpy
import time
from pathlib import Path

_NOTES = "tmp/synced-{pid}"  # in its working folder
_SLOWEST_SYNC = 0.03


def cut(folder: Path, pid: int, rng: random.Random) -> None:
    lines = (folder / _NOTES.format(pid=pid)).read_text().split("\n")[:-1]
    for log, size in dict(line.rsplit(" ", 1) for line in lines).items():
        with contextlib.suppress(FileNotFoundError):  # a snapshot or a successor has come since
            os.truncate(log, rng.choice([int(size), rng.randint(int(size), os.path.getsize(log))]))


def _main() -> None:
    notes = os.open(_NOTES.format(pid=os.getpid()), os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    sync = os.fdatasync

    def noting(file: int) -> None:
        size = os.fstat(file).st_size
        time.sleep(_SLOWEST_SYNC * random.random() ** 3)
        sync(file)
        os.write(notes, f"{os.readlink(f'/proc/self/fd/{file}')} {size}\n".encode())

    os.fdatasync = noting  # type: ignore[assignment]
    runpy.run_module("tidegraph", run_name="__main__")


if __name__ == "__main__":
    _main()
