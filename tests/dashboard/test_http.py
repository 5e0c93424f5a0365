"""The HTTP port: who gets in, what they see, and what Prometheus makes of it."""

import asyncio
import contextlib
import http.client
import os
import shutil
import socket
import subprocess
import time
from operator import add

import pytest
from prometheus_client.parser import text_string_to_metric_families

from tests.dashboard.watched import HOSTILE, fetch
from tests.support.tasks import waits_for
from tests.support.waiting import eventually
from tidegraph.dashboard import rate_limit
from tidegraph.net.auth.tls import Certificate
from tidegraph.net.auth.users import revoke_user
from tidegraph.net.sockets import raise_file_limit

PRIVATE = ["/api/overview", "/api/task?key=x", "/metrics"]


def test_data_needs_a_token_and_the_page_does_not(watched):
    watched.succeed("worker-file")
    good = watched.token("ada")
    role, serial, _, proof = good.split("-")
    forgeries = [
        None,
        "nonsense\xff",
        good[:-1] + ("1" if good.endswith("0") else "0"),
        f"{role}-{serial}-eve-{proof}",
        f"1-0--{proof}",
        watched.token("worker"),
    ]
    for path in PRIVATE:
        assert [watched.get(path, token).status for token in forgeries] == [401] * len(forgeries)
    assert [watched.get(path, good).status for path in PRIVATE] == [200, 404, 200]
    assert [watched.get(path).status for path in ("/", "/page.js", "/healthz")] == [200] * 3
    assert watched.get("/../site.py", good).status == 404


def test_the_command_prints_the_link_the_token_and_the_certificate(watched):
    hers = ("dashboard", "--cluster-file", "ada.json")
    done = watched.run(*hers)
    assert done.stdout == f"{watched.url}#token={watched.token('ada')}\n"
    assert Certificate(watched.certificate).fingerprint() in done.stderr
    assert watched.succeed(*hers, "--token").strip() == watched.token("ada")
    assert watched.succeed(*hers, "--certificate") == watched.certificate


def test_an_analyst_sees_only_their_own_graphs(watched):
    with watched.client("ada") as ada, watched.client("eve") as eve:
        job = ada.submit({"private": (waits_for(watched.folder / "never"),)}, "private")

        def jobs(who):
            return [graph["job"] for graph in watched.json("/api/overview", who)["graphs"]]

        eventually(lambda: job.id in jobs("ada"))
        assert job.id in jobs("cluster")
        assert jobs("eve") == []
        users = watched.json("/api/overview", "eve")["cluster"]["users"]
        assert "ada" in [user["user"] for user in users]

        eventually(lambda: watched.get("/api/task", watched.token("ada"), key="private")[0] == 200)
        for query in ({"key": "private"}, {"key": "#0"}, {"key": "#0", "job": job.id}):
            assert watched.json("/api/task", "ada", **query)["key"] == "'private'"
            assert watched.get("/api/task", watched.token("eve"), **query).status == 404

        assert eve.status().cluster.graphs == []
        assert job.id in watched.succeed("status", "--cluster-file", "ada.json")
        assert "no graph" in watched.fail("cancel", job.id, "--cluster-file", "eve.json")


def test_a_key_is_found_in_any_block_of_names(watched):
    graph = {("leaf", i): (abs, i) for i in range(5000)}
    graph["gate"] = (waits_for(watched.folder / "never"),)
    graph["total"] = (add, (sum, list(graph)[:-1]), "gate")
    with watched.client("ada") as client:
        job = client.submit(graph, "total")
        eventually(lambda: job.progress().done == 5000)
        for i in (0, 127, 128, 2047, 2048, 4999):
            leaf = watched.json("/api/task", "ada", key=f"('leaf',{i})")
            assert (leaf["key"], leaf["state"], leaf["job"]) == (repr(("leaf", i)), "done", job.id)
            assert leaf["workers"]
        total = watched.json("/api/task", "ada", key="tot")
        [(number, key)] = total["waiting_for"]
        assert (total["key"], key) == ("'total'", "'gate'")
        assert watched.json("/api/task", "ada", key=f"#{number}", job=job.id)["state"] == "assigned"
        for key in ("('leaf', 5000)", "", "#99999", "{1}", "(" * 900, "[[]]", "\0", "1j", "9" * 99):
            assert watched.get("/api/task", watched.token("ada"), key=key).status == 404
        assert watched.get("/api/task", watched.token("ada"), key="total", job="1-2").status == 404


def test_metrics_count_what_happened(watched):
    with watched.client(user=HOSTILE) as client:
        client.get({("x", i): (abs, i) for i in range(7)}, [("x", i) for i in range(7)])
        finished = client.status().cluster.counters["tasks finished"]
    families = text_string_to_metric_families(watched.get("/metrics", watched.token()).text)
    samples = {(s.name, *s.labels.values()): s.value for each in families for s in each.samples}
    assert samples["tidegraph_workers", "active"] == 2
    assert samples["tidegraph_workers", "paused"] == 0
    assert samples["tidegraph_tasks_finished_total",] == finished >= 7
    assert ("tidegraph_user_slot_seconds_total", HOSTILE) in samples


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs Prometheus's promtool")
def test_promtool_has_no_complaint(watched):
    text = watched.get("/metrics", watched.token()).text
    check = ["promtool", "check", "metrics"]
    done = subprocess.run(check, input=text, capture_output=True, text=True)
    assert (done.returncode, done.stdout + done.stderr) == (0, "")


def test_revocation_reaches_an_open_connection(watched):
    watched.add_user("bob")
    token = watched.token("bob")
    with contextlib.closing(watched.connect()) as connection:
        assert fetch(connection, "/api/overview", token).status == 200
        first = connection.sock
        assert fetch(connection, "/api/overview", token).status == 200
        assert connection.sock is first
        revoke_user(watched.cluster_file, "bob")
        assert fetch(connection, "/api/overview", token).status == 401
    watched.add_user("bob")
    assert watched.get("/api/overview", token).status == 401


def test_off_loopback_only_the_probe_is_answered_in_the_clear(fresh):
    fresh.open(http="0.0.0.0:0", workers=0)
    assert fresh.url.startswith("https://")
    assert fresh.get("/metrics", fresh.token()).status == 200
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", fresh.port)) as plain:
        assert fetch(plain, "/healthz").status == 200
        assert fetch(plain, "/metrics", fresh.token()).status == 400

    certificate, token = fresh.certificate, fresh.token("ada")
    for options, expected in (((), certificate), (("--no-tls",), "")):
        fresh.scheduler.terminate()
        fresh.scheduler.wait()
        fresh.scheduler = fresh.start("scheduler", "--http", "0.0.0.0:0", *options)
        eventually(lambda: fresh.run("status").returncode == 0)
        fresh.refresh(0)
        assert fresh.certificate == expected
        assert [fresh.get("/metrics", each).status for each in (token, None)] == [200, 401]


def test_idle_strangers_and_nonsense_shut_nobody_out(fresh):
    raise_file_limit()
    fresh.open(workers=0)
    address = ("127.0.0.1", fresh.port)
    bearer = f"Host: x\r\nAuthorization: Bearer {fresh.token()}\r\n".encode()
    nonsense = {
        b"\x00" + os.urandom(100) + b"\r\n\r\n": b"400",
        b"GET /" + b"x" * 16400: b"431",
        b"POST /api/overview HTTP/1.1\r\n" + bearer + b"\r\n": b"405",
        b"GET /metrics HTTP/1.1\r\n" + bearer + b"Content-Length: 999999999\r\n\r\n": b"405",
        b"GET /metrics HTTP/1.0\r\n" + bearer + b"\r\n": b"200",
    }
    with contextlib.ExitStack() as stack:
        idle = [stack.enter_context(socket.create_connection(address, 60)) for _ in range(1100)]
        for sock in idle[::2]:
            with contextlib.suppress(ConnectionError):
                sock.sendall(b"GET / HT")
        for request, status in nonsense.items():
            with socket.create_connection(address, 60) as sock:
                sock.sendall(request)
                assert sock.makefile("rb").read().split()[1] == status
        assert fresh.get("/api/overview", fresh.token()).status == 200
        with contextlib.suppress(ConnectionError):
            assert idle[0].recv(1) == idle[1].recv(1) == b""
    assert "Traceback" not in fresh.messages()


def test_once_its_savings_are_spent_watching_waits_for_its_share():
    async def spend():
        shared = rate_limit.RateLimit()
        began = time.monotonic()
        shared.charge(rate_limit.BURST_SECONDS + 0.2 * rate_limit.SHARE)
        async with shared.turn():
            return time.monotonic() - began

    assert asyncio.run(spend()) > 0.19
