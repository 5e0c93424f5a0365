"""A client of a shared cluster, whose scheduler and workers were started by somebody else."""

from collections.abc import Iterator

import pytest

from tests.support.shell import Shell
from tests.support.tasks import Gate, tree_sum
from tests.support.waiting import eventually
from tidegraph import (
    Client,
    ClusterError,
    LocalCluster,
    SchedulerUnavailable,
    VersionMismatchWarning,
)
from tidegraph.net.auth.clusterfile import ClusterFile


@pytest.fixture
def shell(tmp_path) -> Iterator[Shell]:
    own = Shell(tmp_path)
    yield own
    own.close()


def test_outputs_are_relayed_from_a_worker_that_the_client_cannot_reach(shell):
    shell.start("scheduler", "--tls")
    shell.start("worker", "--listen", "127.0.0.1:0", "--advertise", "127.0.0.2")
    shell.await_workers(1)
    shell.succeed("user", "add", "analyst", "-o", "analyst.json")
    sizes = [5000, 3_000_000, 70_000]
    graph = {("x", size): (bytes, size) for size in sizes}
    with Client(shell.folder / "analyst.json") as client:
        assert client.get(graph, list(graph)) == tuple(map(bytes, sizes))
    assert shell.status()["scheduler"]["received"]["RelayPiece"] >= 3


def test_a_large_graph_queues_visibly_while_small_ones_pass(shell, tmp_path):
    shell.start("up", "--workers", 2, "--memory-budget", "1800kB")  # room for one, not two
    shell.await_workers(2)
    gate = Gate(tmp_path)
    graph, key, expected = tree_sum(12_000)
    with Client(shell.cluster_file) as client:
        first = client.submit({**graph, "last": (gate, key)}, "last")
        gate.executor()
        second = client.submit(graph, key)
        assert second.progress().state == "queued"
        assert client.get({"x": (abs, -1)}, "x") == 1
        gate.open()
        assert first.result() == second.result() == expected
        with pytest.raises(ClusterError, match="memory budget"):
            client.get(*tree_sum(40_000)[:2])


def test_a_workers_other_version_is_reported_by_name(shell, tmp_path):
    info = tmp_path / "older" / "xarray-0.1.dist-info"
    info.mkdir(parents=True)
    (info / "METADATA").write_text("Name: xarray\nVersion: 0.1\n")
    shell.start("up", "--workers", 1, PYTHONPATH=str(info.parent))
    eventually(shell.cluster_file.exists)
    with (
        Client(shell.cluster_file) as client,
        pytest.warns(VersionMismatchWarning, match=r"xarray is .* here but 0\.1 there"),
    ):
        client.get({"x": (abs, -1)}, "x")


def test_another_clusters_credentials_are_refused(cluster, tmp_path):
    with LocalCluster(0) as other:
        theirs = ClusterFile.read(other.cluster_file)
    forged = ClusterFile(ClusterFile.read(cluster.cluster_file).address, theirs.credential)
    forged.write(tmp_path / "forged.json")
    with Client(tmp_path / "forged.json") as client, pytest.raises(SchedulerUnavailable):
        client.get({"x": (abs, -1)}, "x")
