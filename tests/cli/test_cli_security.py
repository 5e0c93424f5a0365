"""What the cluster files of real processes can and cannot do, and where their secrets go."""

import base64
import contextlib
import socket
import urllib.error
import urllib.request
from operator import add

import psutil
import pytest

from tests.support import blocking
from tests.support.waiting import eventually
from tidegraph import Client
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.auth.credentials import http_token
from tidegraph.net.failures import Rejected
from tidegraph.net.sockets import raise_file_limit, split_address

LARGE_RESULT = {"x": (bytes, 1_000_000)}  # which a client fetches from the worker's port


def test_a_workers_file_runs_workers_and_nothing_else(shell):
    shell.start("scheduler", "--tls")
    eventually(shell.cluster_file.exists)
    shell.succeed("user", "add", "ada")
    shell.succeed("worker-file")
    limited = ("--cluster-file", "worker.json")
    shell.start("worker", *limited)
    shell.await_workers(1)
    with Client(shell.folder / "ada.json") as client:
        assert len(client.get(LARGE_RESULT, "x")) == 1_000_000
        assert "RelayPull" not in client.status().driver.received
    assert "worker's credentials" in shell.fail("drain", 1, *limited)
    assert "own cluster file" in shell.fail("user", "add", "eve", *limited)
    assert "own cluster file" in shell.fail("user", "revoke", "ada", *limited)
    assert "own cluster file" in shell.fail("worker-file", "--cluster-file", "ada.json")
    assert "analyst's cluster file" in shell.fail("worker", "--cluster-file", "ada.json")

    assert "worker-file" not in shell.messages()
    shell.start("worker")
    eventually(lambda: "worker 2 has the administrator's cluster file" in shell.messages())


def test_revocation_reaches_workers_ports(shell):
    shell.start("up", "--workers", 1, "--tls")
    address = shell.await_workers(1)["workers"][0]["address"]
    tickets = {}
    for name in ("ada", "eve"):
        shell.succeed("user", "add", name)
        tickets[name] = ClusterFile.read(shell.folder / f"{name}.json").worker_ticket()
    with Client(shell.folder / "eve.json") as client:
        client.get(LARGE_RESULT, "x")

    hers, _ = blocking.dial(address, tickets["eve"], timeout=60)
    shell.succeed("user", "revoke", "eve")
    with hers, contextlib.suppress(ConnectionError):
        assert hers.recv(1) == b""
    with pytest.raises(Rejected):
        blocking.dial(address, tickets["eve"])
    blocking.dial(address, tickets["ada"])[0].close()


def test_graphs_run_past_a_thousand_idle_strangers_at_each_port(shell):
    raise_file_limit()
    shell.start("up", "--workers", 1, "--tls")
    status = shell.await_workers(1)
    with contextlib.ExitStack() as stack:
        for address in (status["scheduler"]["address"], status["workers"][0]["address"]):
            for _ in range(1100):
                stack.enter_context(socket.create_connection(split_address(address)))
        with Client(shell.cluster_file) as client:
            assert len(client.get(LARGE_RESULT, "x")) == 1_000_000
    assert shell.status()["deaths"] == []


def test_no_secret_reaches_a_message_a_log_or_a_process_list(shell):
    loud = ("--message-level", "debug", "--message-format", "json")
    up = shell.start("up", "--workers", 1, "--tls", "--http", "127.0.0.1:0", *loud)
    scheduler = shell.await_workers(1)["scheduler"]
    said = shell.succeed("user", "add", "ada") + shell.succeed("worker-file")
    files = [ClusterFile.read(shell.folder / f"{n}.json") for n in ("cluster", "ada", "worker")]
    tokens = [http_token(file.credential.principal, file.credential.key) for file in files]
    with Client(shell.folder / "ada.json") as client:
        assert client.get({"a": 1, "b": (add, "a", 2)}, "b") == 3
    plain = scheduler["dashboard"].replace("https", "http")
    for header in (f"Bearer {tokens[0]}", f"\0{tokens[1]}"):
        request = urllib.request.Request(f"{plain}?{tokens[0]}", headers={"Authorization": header})
        with pytest.raises(urllib.error.HTTPError):
            urllib.request.urlopen(request)
    said += shell.succeed("status", "--json") + shell.succeed("user", "revoke", "ada")
    said += shell.fail("status", "--cluster-file", "ada.json", *loud)

    family = [psutil.Process(up.pid), *psutil.Process(up.pid).children(recursive=True)]
    said += "".join(f"{process.cmdline()} {process.environ()}" for process in family)
    logs = [path.read_bytes() for path in shell.log_dir.rglob("*") if path.is_file()]
    everything = b"".join([said.encode(), shell.messages().encode(), *logs])
    assert logs and b"wrong or revoked credentials" in everything

    secrets = [token[-32:].encode() for token in tokens]
    for file in files:
        for key in (file.credential.key, file.credential.peer_key):
            secrets += [key, key.hex().encode(), base64.b64encode(key), repr(key)[2:-1].encode()]
    for certificate in (files[0].tls.scheduler, files[0].tls.workers):
        secrets.append(certificate.private_key.splitlines()[2].encode())
    assert [secret for secret in secrets if secret in everything] == []
    private = ["cluster.json", "cluster.json.private/https", "ada.json", "worker.json"]
    assert all((shell.folder / name).stat().st_mode & 0o077 == 0 for name in private)
