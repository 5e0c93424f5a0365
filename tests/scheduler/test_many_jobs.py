"""The scheduler's process walks no table of all graphs, at a tick or for another job."""

import sys
from collections import Counter
from contextlib import contextmanager
from functools import partial
from itertools import islice
from types import SimpleNamespace

import pytest

from tests.scheduler.scripted import running
from tests.scheduler.test_stored import description, whole
from tests.support.loops import on_loop, until
from tidegraph.client.remote_graph import RemoteGraph
from tidegraph.protocol.jobs import Close, Outputs
from tidegraph.protocol.scheduler_io import FromClient
from tidegraph.protocol.targets import Targets
from tidegraph.protocol.turns import Exposure, Writer
from tidegraph.protocol.wire import AskProgress, AskTurn, Description, EndTurn
from tidegraph.runtime.scheduler.jobs.record import JobRecord
from tidegraph.runtime.scheduler.state import writer

MANY = 800


@contextmanager
def long_loops():
    """Gives, afterwards, the lines of the runtime that some one call ran for half of ``MANY``."""
    counts, found = Counter(), set()

    def trace(frame, event, _):
        if "/tidegraph/runtime/" in frame.f_code.co_filename:
            counts[frame, frame.f_lineno] += event == "line"
            return trace

    before = sys.gettrace()
    sys.settrace(trace)
    try:
        yield found
    finally:
        sys.settrace(before)
    found.update(
        f"{x.f_code.co_filename}:{n}" for (x, n), hits in counts.items() if hits > MANY / 2
    )


async def submit_many(client, **options):
    """Each has a page, and a stored blob of its own."""
    graphs = []
    for data in (b"%d" % n for n in range(MANY)):
        extras = partial(lambda x, graph: description(graph, x), data), lambda _, x=data: whole(x)
        graphs.append(await client.submit([data], *extras, **options))
    await client.ask(AskProgress, graphs[-1])
    return graphs


@pytest.mark.parametrize("is_kept", [True, False], ids=["kept", "queued"])
@on_loop
async def test_no_tick_or_other_job_walks_the_graphs(tmp_path, monkeypatch, is_kept):
    for name in "_REPLAY_SECONDS", "_QUIET_REPLAY_SECONDS":  # a snapshot does have to
        monkeypatch.setattr(writer, name, 1e9)
    (tmp_path / "storage").mkdir()
    folders = {"state_dir": tmp_path / "state", "checkpoint_dir": tmp_path / "storage"}
    async with running(tmp_path, **folders) as (driver, crowd):
        await crowd.worker(working=is_kept)
        client, other = await crowd.client(), await crowd.client()
        await submit_many(client, keep_seconds=3600.0)
        await until(lambda: len(driver.core.dormant) > 2 * MANY / 3)
        await until(lambda: not (is_kept and driver.jobs._records))  # they are archived
        with long_loops() as found:
            ticks = driver.core.pool.ticks
            graph = await other.submit([b"a"], description)
            if is_kept:
                assert await other.result(graph) == [b"a"]
            other.send(Close(graph))
            await other.dialer.close()
            await until(lambda: driver.core.pool.ticks > ticks + 1 and not driver.graphs.get(graph))
        assert not found


@on_loop
async def test_jobs_that_end_among_many_are_seen_to_without_waiting_for_their_turns(
    tmp_path, monkeypatch
):
    async with running(tmp_path) as (driver, crowd):
        monkeypatch.setattr(driver.jobs, "_look_in_turn", lambda _: [])
        await crowd.worker()
        client = await crowd.client()
        await client.submit([b"a"], description, keep_seconds=3600.0)
        await client.first(Outputs)
        await until(lambda: not driver.jobs._running)


@on_loop
async def test_every_queued_job_has_its_turn_to_be_looked_at(tmp_path, monkeypatch):
    seen = set()
    monkeypatch.setattr(JobRecord, "look", lambda record, _: seen.add(record.data.id))
    async with running(tmp_path) as (_, crowd):
        graphs = await submit_many(await crowd.client())
        await until(lambda: seen == set(graphs))


@on_loop
async def test_a_step_walks_no_writers_that_wait_in_line_and_sees_each_end(tmp_path):
    async with running(tmp_path) as (driver, crowd):
        await crowd.worker(working=False)
        client, graphs = await crowd.client(), []
        for n, name in enumerate(map(str, range(MANY))):
            own, none = Targets({n: []}, set(), set()), Exposure(Targets({}, set(), set()))
            client.send(AskTurn(-n, name, Writer("call-1", "", ""), own, False, none, [], False))
            named = partial(Description, name="", operations=["x"], counts=[1], compile_seconds=0.0)
            graphs.append(await client.submit([b"a"], partial(named, turn=name)))
            client.send(EndTurn(-n, name))
        await client.ask(AskProgress, graphs[-1])
        await until(lambda: len(driver.core.dormant) > 2 * MANY / 3)
        bound, graph = driver.turns._bound, next(reversed(driver.core.dormant))
        assert len(bound) == MANY
        with long_loops() as found:
            driver._step(driver._now(), [FromClient(client.id, [Close(graph)])])
        assert not found and {g.id for g in bound.values()} == set(graphs) - {graph}


@pytest.mark.parametrize(("graphs", "periods"), [(99, [1] * 7), (2000, [1, 2, 4, 8, 16, 21, 21])])
def test_a_client_with_thousands_of_jobs_asks_about_the_older_ones_less(graphs, periods):
    remote = SimpleNamespace(session=SimpleNamespace(graphs=range(graphs)))
    assert list(islice(RemoteGraph._spacings(remote), len(periods))) == periods
