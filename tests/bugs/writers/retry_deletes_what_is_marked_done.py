"""A retry deletes a sound HDF5 file that its task had opened for appending, and skips its days.

The task adds each input to the archive, flushes it, and marks the input as done. A passing error
ends its first run after four of six. A serial retry adds the other two. The control has no error.
"""

from pathlib import Path

import dask
import h5py
from kit import CONTROL, main
from kit.core import Cluster

from tidegraph import Client
from tidegraph.runtime.executor.files.recording import unrecorded


def archive(folder):
    with h5py.File(folder / "archive.h5", "a") as file:
        for path in sorted(folder.glob("day?")):
            if path.with_suffix(".done").exists():
                continue
            if path.name == "day4" and (folder / "trouble").is_dir():
                with unrecorded():
                    (folder / "trouble").rmdir()
                raise OSError("a passing error")
            file[path.name] = int(path.read_text())
            file.flush()
            path.with_suffix(".done").touch()
        return sorted(file)


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "1")
        folder = Path(cluster.shared)
        for day in range(6):
            (folder / f"day{day}").write_text(str(day))
        if not CONTROL:
            (folder / "trouble").mkdir()
        with Client(cluster.file) as client:
            (days,) = client.compute(dask.delayed(archive)(folder), retries=1)
        return len(days) != 6 and f"the archive has only {days}"


main(check)
