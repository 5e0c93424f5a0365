"""A spill folder on tmpfs is memory."""

import os
import shutil
import tempfile
from pathlib import Path

import pytest

from tidegraph.runtime.worker import spill_folder
from tidegraph.runtime.worker.spill import SpillWriter


@pytest.fixture
def in_memory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield Path(folder)


def writer_for(folder, spare=0):
    (writer := SpillWriter(folder, lambda fds: os.close(*fds), spare)).measure()
    return writer


def device_of_spill(writer):
    place = writer.write({1: b"value"}, lambda _: True)[1]
    return os.fstat(place.file.fd).st_dev


def test_it_has_no_room_unless_the_whole_of_it_is_easily_spared(in_memory):
    size = shutil.disk_usage(in_memory).total
    writer = writer_for(in_memory / "new", 2 * size)
    assert writer.free == 0
    with pytest.raises(OSError, match="is in memory: give a --spill-dir on a disk"):
        device_of_spill(writer)
    writer = writer_for(in_memory / "new", 8 * size)
    assert writer.free > 0
    assert device_of_spill(writer) == in_memory.stat().st_dev


def test_the_default_gives_way_to_a_disk(in_memory, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(in_memory))
    monkeypatch.setattr(spill_folder, "_ON_DISK", disk := Path(__file__).parent)
    assert device_of_spill(writer_for(None)) == disk.stat().st_dev
