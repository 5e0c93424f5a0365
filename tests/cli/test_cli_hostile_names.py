"""An analyst chooses names and numbers. None may break what the administrator sees."""

import asyncio
import logging
import time
from types import SimpleNamespace

import msgspec
import pytest

from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster
from tidegraph.cli import messages, tables
from tidegraph.client.compile import compiler
from tidegraph.net.stream import reliable
from tidegraph.protocol.job_ids import format_job_id, parse_job_id
from tidegraph.protocol.names import graph_id
from tidegraph.protocol.resources import checked_resources
from tidegraph.protocol.wire import Answer, AskReport
from tidegraph.runtime.scheduler.jobs.archive import Archive
from tidegraph.runtime.scheduler.sessions import queries

ESCAPE = "\x1b]0;marker\x07\x9b"


@pytest.fixture(scope="module")
def client():
    with LocalCluster(workers=1) as cluster, Client(cluster, progress=False) as own:
        yield own


@pytest.mark.parametrize("name", ["x" * 101, ESCAPE])
def test_a_resource_has_a_short_printable_name(name):
    with pytest.raises(ValueError, match="printable"):
        checked_resources({name: 1})


@pytest.mark.filterwarnings("ignore")
def test_needs_that_no_client_checked_are_shown_short_and_safe(client, monkeypatch):
    needs = {"x" * 100_000: 1.0, ESCAPE: 1.0} | {f"z{n}": 1.0 for n in range(1000)}
    monkeypatch.setattr(compiler, "checked_resources", lambda given: needs)
    call = client.submit(abs, 1, resources={"GPU": 1})
    unmet = eventually(lambda: [x for g in client.status().cluster.graphs for x in g.unmet_needs])
    call.cancel()
    assert len(msgspec.msgpack.encode(unmet)) < 2000
    assert all(name.isprintable() for need in unmet for name in need)


def test_an_answer_that_is_too_large_is_cut_down_or_refused(client, monkeypatch):
    job = client.submit({"x": (time.sleep, 60)}, "x")
    report = client.status()
    job.cancel()
    report.cluster.graphs *= 2000
    stream, sent = reliable.Stream(sends_long=False), []
    party = SimpleNamespace(send=lambda answers: (stream.send(answers), sent.extend(answers)))
    monkeypatch.setattr(reliable, "MAX_FRAME", 50_000)
    queries._send(party, Answer(1, report))
    queries._send(party, Answer(2, error="x" * 60_000))
    assert 0 < len(sent[0].result.cluster.graphs) < 2000
    assert "too large" in sent[1].error


def test_no_control_character_reaches_a_table_or_a_log(capsys, monkeypatch):
    tables._console().print(tables._table([{"name": ESCAPE}]))
    monkeypatch.setattr(logging, "basicConfig", lambda handlers, **_: made.extend(handlers))
    monkeypatch.setattr(logging, "captureWarnings", lambda _: None)
    made, own = [], logging.getLogger("tidegraph")
    monkeypatch.setattr(own, "level", own.level)
    messages.configure("warning", "text")
    made[0].emit(logging.makeLogRecord({"msg": f"it left: {ESCAPE}"}))
    for text in capsys.readouterr():
        assert "marker" in text
        assert text.replace("\n", "").isprintable()


@pytest.mark.parametrize("graph", [graph_id(7, 10**9), graph_id((1 << 31) - 1, (1 << 32) - 1)])
def test_every_job_has_an_id(graph):
    assert parse_job_id(format_job_id(5, graph)) == (5, graph)
    assert parse_job_id(graph) == (None, graph)


@pytest.mark.parametrize("job", ["1.4294967297", "9999999999.1", "9" * 19])
def test_an_id_that_is_out_of_range_names_no_other_job(job):
    with pytest.raises(ValueError, match="not a job id"):
        parse_job_id(job)


def test_a_job_that_cannot_be_archived_costs_no_other_its_place(client, tmp_path):
    job = client.submit({"x": (time.sleep, 0.1)}, "x")
    good = client._connection.ask(AskReport, job.id).result
    bad, huge = (
        msgspec.structs.replace(good, summary=msgspec.structs.replace(good.summary, **change))
        for change in ({"job": "no id"}, {"tasks": 1 << 70})
    )
    archive = Archive(tmp_path / "history.sqlite")
    archive.save([bad, huge, good], [])
    assert [each.job for each in asyncio.run(archive.jobs(None, 10))] == [job.id]
    archive.close()
