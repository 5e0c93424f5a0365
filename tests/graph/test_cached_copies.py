import fsspec
import pytest

from tidegraph.integrations.fsspec import cached_copies
from tidegraph.protocol.wire import CacheWrites


@pytest.fixture
def cache(monkeypatch):
    for name, value in {"_written": {}, "_checked": {}, "_news": 0, "_era": 0}.items():
        monkeypatch.setattr(cached_copies, name, value)
    cached_copies.install()
    return fsspec.filesystem("simplecache", target_protocol="file", skip_instance_cache=True)


def hear_of(cache, path):
    cached_copies.hear(CacheWrites({cached_copies._name(cache, str(path)): 0.0}), trusting=True)


def test_a_copy_that_is_open_to_write_is_not_dropped_as_old(cache, tmp_path):
    (path := tmp_path / "a").write_bytes(b"old")
    file = cache.open(str(path), "wb")
    file.write(b"new")
    hear_of(cache, path)
    cache.cat(str(path))
    file.close()
    assert path.read_bytes() == b"new"

    path.write_bytes(b"newer")
    hear_of(cache, path)
    assert cache.cat(str(path)) == b"newer"


@pytest.mark.parametrize("commit", [True, False])
def test_a_copy_is_spared_for_as_long_as_its_transaction_lasts(cache, tmp_path, commit):
    (path := tmp_path / "a").write_bytes(b"1")
    transaction, files = cache.transaction, []
    transaction.start()
    for more in (b"2", b"3"):
        files.append(cache.open(str(path), "ab"))
        files[-1].write(more)
        files[-1].close()
        hear_of(cache, path)
    transaction.complete(commit)
    assert path.read_bytes() == (b"123" if commit else b"1")

    path.write_bytes(b"4")
    hear_of(cache, path)
    assert cache.cat(str(path)) == b"4"
