"""An automounter's storage is not listed as mounted until somebody looks at it."""

import os

import pytest

from tests.support.loops import on_loop
from tidegraph.runtime.confinement.paths import Mount
from tidegraph.runtime.scheduler.state import home


@pytest.mark.parametrize("comes", [True, False])
@on_loop
async def test_storage_is_looked_at_before_it_counts_as_away(tmp_path, monkeypatch, comes):
    def stat(path, *arguments, stat=os.stat, **options):
        if comes and str(path).startswith(str(storage)):
            table.append(mount)
        return stat(path, *arguments, **options)

    cluster_file, storage = tmp_path / "cluster.json", tmp_path / "net"
    table = [mount := Mount("0:1", "/", str(storage), "/")]
    monkeypatch.setattr(home, "mount_table", lambda: tuple(table))
    home.remember_storage(cluster_file, storage, storage / "own")
    table.clear()
    monkeypatch.setattr(os, "stat", stat)
    if comes:
        await home.require_storage(cluster_file, storage, storage / "own")
    else:
        with pytest.raises(OSError, match="not mounted"):
            await home.require_storage(cluster_file, storage, storage / "own")
