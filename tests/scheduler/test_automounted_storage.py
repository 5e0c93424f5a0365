"""An automounter's storage is not listed as mounted until somebody looks at it."""

import os

import pytest

from tests.support.loops import on_loop
from tidegraph.filesystem.mounts import Mount
from tidegraph.net.auth.clusterfile import ClusterFile, make_private_folder
from tidegraph.net.auth.credentials import Credential
from tidegraph.runtime.scheduler.config import SchedulerConfig
from tidegraph.runtime.scheduler.state import identities
from tidegraph.runtime.scheduler.state.relocation import locate
from tidegraph.runtime.scheduler.state.roll_call import RollCall


@pytest.mark.parametrize("comes", [True, False])
@on_loop
async def test_storage_is_looked_at_before_it_counts_as_away(tmp_path, monkeypatch, comes):
    def lstat(path, *arguments, lstat=os.lstat, **options):
        if comes and str(path).startswith(str(storage)):
            table.append(mount)
        return lstat(path, *arguments, **options)

    async def called() -> RollCall:
        make_private_folder(config.cluster_file)
        found = await locate(config.cluster_file, None)
        await (roll := RollCall(config, cluster, found, has_run=False)).look()
        return roll

    config = SchedulerConfig(
        tmp_path / "cluster.json", checkpoint_dir=(storage := tmp_path / "net")
    )
    cluster = ClusterFile("127.0.0.1:0", Credential.generate(), epoch=1)
    table = [mount := Mount("0:1", "/", str(storage), "/", ())]
    monkeypatch.setattr(identities, "mount_table", lambda: tuple(table))
    await (await called()).record(has_storage=True)
    table.clear()
    monkeypatch.setattr(os, "lstat", lstat)
    problem = (await called()).storage_problem()
    assert not problem if comes else "not mounted" in problem
