"""Settings, errors and messages: what every command has in common."""

import json
import signal
import subprocess
import sys

import pytest

from tests.support.waiting import eventually
from tidegraph.cli import settings


@pytest.mark.parametrize(
    ("text", "size"),
    [("12", 12), ("16GB", 16 * 10**9), ("1.5 kib", 1536), ("2G", 2 * 10**9), ("4Mi", 4 << 20)],
)
def test_sizes(text, size):
    assert settings.size(text) == size


def test_a_flag_beats_a_variable_which_beats_a_table_which_beats_the_top_of_the_file(shell):
    config = shell.folder / "tidegraph.toml"
    config.write_text('cluster-file = "top.json"\nslots = 2\n[status]\ncluster-file = "table.json"')
    variables = {"TIDEGRAPH_CONFIG": str(config)}
    assert "top.json" in shell.fail("user", "list", **variables)
    assert "table.json" in shell.fail("status", **variables)
    variables["TIDEGRAPH_CLUSTER_FILE"] = "variable.json"
    assert "variable.json" in shell.fail("status", **variables)
    assert "flag.json" in shell.fail("status", "--cluster-file", "flag.json", **variables)
    assert "client.json" in shell.fail("status", TIDEGRAPH_CLUSTER="client.json")


def test_a_bad_value_is_blamed_on_where_it_came_from(shell):
    assert "--memory-limit: 'lots' is not a size" in shell.fail("worker", "--memory-limit", "lots")
    assert "$TIDEGRAPH_SLOTS" in shell.fail("worker", TIDEGRAPH_SLOTS="0")
    (shell.folder / "a.toml").write_text("lease = -1")
    assert "lease in a.toml" in shell.fail("scheduler", "--config", "a.toml")


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ("memory_limit = 1", "did you mean memory-limit?"),
        ("[worker]\nlease = 1", "no worker setting named lease"),
        ("[workers]", "did you mean worker?"),
        ("slots =", "is not TOML"),
    ],
)
def test_a_mistake_in_the_file_is_not_ignored(shell, text, complaint):
    (shell.folder / "a.toml").write_text(text)
    assert complaint in shell.fail("status", "--config", "a.toml")


@pytest.mark.parametrize(
    "line",
    [
        "status",
        "cancel 1",
        "cancel nonsense",
        "drain 1",
        "why x",
        "why x .",
        "replay .",
        "replay nowhere",
        "timeline .",
        "user add ada",
        "scheduler --listen nowhere",
        "worker --count 3 --listen 127.0.0.1:9000-9001",
        "unheard-of",
    ],
)
def test_failure_takes_one_line(shell, line):
    assert shell.fail(*line.split()).startswith("tidegraph: ")


def test_messages_can_be_json(shell):
    worker = shell.start("worker", "--message-format", "json")
    message = json.loads(eventually(shell.messages))
    assert (message["level"], message["pid"]) == ("info", worker.pid)
    worker.send_signal(signal.SIGTERM)
    assert worker.wait() == 0


def test_a_worker_loads_no_heavy_library():
    program = "import sys, tidegraph.cli, tidegraph.runtime.worker.launcher; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert {"cryptography", "dask", "numpy", "rich"}.isdisjoint(loaded)
