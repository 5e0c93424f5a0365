"""A client on macOS or Windows. Both are only imitated."""

import subprocess
import sys
from pathlib import Path

import pytest

from tidegraph import Client, ClusterError
from tidegraph.client import connection


def python(*arguments):
    return subprocess.run([sys.executable, *arguments], capture_output=True, text=True, check=False)


def test_a_client_needs_nothing_that_macos_lacks(cluster, tmp_path):
    ran = python(Path(__file__).with_name("macos_client.py"), cluster.cluster_file, tmp_path)
    assert ran.returncode == 0, ran.stderr
    assert ran.stdout.count("scheduler and workers need Linux") == 2


def test_windows_is_told_at_once():
    ran = python("-c", "import sys; sys.modules['fcntl'] = None; import tidegraph")
    assert "ImportError: Tidegraph does not run on Windows: use it in WSL" in ran.stderr


def test_a_clients_own_failure_is_not_blamed_on_the_scheduler(cluster, monkeypatch):
    def fail(*_):
        raise FileNotFoundError("/proc/missing")

    monkeypatch.setattr(connection, "Session", fail)
    with Client(cluster) as client, pytest.raises(ClusterError, match="/proc/missing"):
        client.status()
