import os
from pathlib import Path

from tidegraph.runtime.worker.library_cache import PREFIX, LibraryCache


def test_a_worker_removes_only_the_caches_that_nobody_holds(tmp_path, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    living = LibraryCache()
    (left := tmp_path / f"{PREFIX}left").mkdir()
    (left / "font").touch()
    (data := tmp_path / "data").mkdir()
    (link := tmp_path / f"{PREFIX}link").symlink_to(data)
    for path in living.path, left, data:
        os.utime(path, (0, 0))
    newer = LibraryCache()
    assert set(tmp_path.iterdir()) == {Path(living.path), Path(newer.path), data, link}
    living.close()
    newer.close()
    assert set(tmp_path.iterdir()) == {data, link}
