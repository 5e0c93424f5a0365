"""Each user's stored blobs are their own, and those that no graph names go."""

import random

from xxhash import xxh3_128_digest as digest_of

from tests.scheduler.scripted import running
from tests.scheduler.test_driver import analyst
from tests.support.loops import on_loop, until
from tidegraph.protocol.jobs import Close, Ending, GraphFailed, Submit
from tidegraph.protocol.names import graph_id
from tidegraph.protocol.wire import (
    MISSING,
    AskProgress,
    AskStored,
    BlobPiece,
    Description,
    Preamble,
    PullBlob,
    StoredPiece,
)
from tidegraph.runtime.scheduler.sessions import stored

DATA = random.Random(0).randbytes(1000)
DIGEST = digest_of(DATA)
LEASE = 1.5  # so that it looks for unused blobs ten times a second


def description(graph, *blobs):
    return Description(graph, "", ["x"], [1], 0.0, stored=list(map(digest_of, blobs)))


def name(client, job, *blobs):
    graph = graph_id(client.id, job)
    client.send(Submit(graph, 1, 0, 1), description(graph, *blobs))
    return graph


def whole(data):
    return StoredPiece(digest_of(data), 0, len(data), data)


async def lacking(client, graph):
    return (await client.ask(AskStored, graph)).result.digests


@on_loop
async def test_no_user_can_read_or_probe_anothers(tmp_path):
    async with running(tmp_path) as (driver, crowd):
        ada, bob = [await crowd.client(analyst(crowd, x)) for x in ("ada", "bob")]
        assert await lacking(ada, hers := name(ada, 1, DATA)) == [DIGEST]
        ada.send(whole(DATA))
        assert await lacking(ada, hers) == []
        assert await lacking(bob, name(bob, 1, DATA)) == [DIGEST]
        assert await lacking(bob, name(ada, 2, b"other")) == []
        (number,) = driver.graphs.stored
        for client in (ada, bob):
            client.send(PullBlob(number, 0, 0))
        assert (await ada.first(BlobPiece)).data == DATA
        assert await bob.first(BlobPiece) == BlobPiece(number, 0, 0, MISSING, b"")


@on_loop
async def test_two_scripts_that_send_one_blob_leave_one_copy(tmp_path):
    async with running(tmp_path) as (driver, crowd):
        graphs = {x: name(x, 1, DATA) for x in (await crowd.client(), await crowd.client())}
        for offset in (0, 500):
            for client, graph in graphs.items():
                client.send(StoredPiece(DIGEST, offset, 1000, DATA[offset : offset + 500]))
                assert await lacking(client, graph) == ([] if offset else [DIGEST])
        assert driver.stored.size == len(DATA)


@on_loop
async def test_what_is_not_named_or_has_another_digest_is_not_kept(tmp_path):
    async with running(tmp_path) as (driver, crowd):
        client, worker = await crowd.client(), await crowd.worker()
        client.send(whole(b"unasked"))
        false = StoredPiece(DIGEST, 0, 5, b"false")
        graph = await client.submit([b"a"], lambda x: description(x, DATA), lambda _: false)
        failure = await client.first(GraphFailed)
        assert (failure.graph, failure.ending) == (graph, Ending.NO_SPACE)
        assert driver.stored.size == 0 and not worker.of(Preamble)


@on_loop
async def test_a_blob_goes_a_while_after_its_last_graph(tmp_path, monkeypatch):
    monkeypatch.setattr(stored, "IDLE_SECONDS", 0.0)
    async with running(tmp_path, LEASE, state_dir=tmp_path / "state") as (driver, crowd):
        client = await crowd.client()
        first, second = name(client, 1, DATA, b"brief"), name(client, 2, DATA)
        client.send(whole(DATA), whole(b"brief"))
        assert await lacking(client, first) == []
        client.send(Close(first))
        await until(lambda: driver.stored.size == len(DATA))
        client.send(Close(second))
        await until(lambda: not driver.stored.size and not driver.inbox)
        await driver.state.take_snapshot()
        assert not driver.state.ledger.graphs and not list(tmp_path.rglob("user-data-*"))


@on_loop
async def test_a_loop_that_changes_a_blob_keeps_only_the_latest(tmp_path, monkeypatch):
    monkeypatch.setattr(stored, "IDLE_BYTES", 2 << 20)
    async with running(tmp_path, LEASE) as (driver, crowd):
        client = await crowd.client()
        for job in range(1, 9):
            graph = name(client, job, data := DATA + bytes([job]))
            client.send(whole(data), Close(graph))
            await client.ask(AskProgress, graph)
        await until(lambda: driver.stored.size == 3 * len(data))
        blobs = [DATA + bytes([job]) for job in range(1, 9)]
        assert await lacking(client, name(client, 9, *blobs)) == list(map(digest_of, blobs[:5]))


@on_loop
async def test_a_departed_clients_half_goes(tmp_path):
    async with running(tmp_path, LEASE) as (driver, crowd):
        client = await crowd.client()
        graph = name(client, 1, DATA)
        client.send(StoredPiece(DIGEST, 0, 1000, DATA[:500]))
        assert await lacking(client, graph) == [DIGEST] and driver.stored.size == 500
        await client.dialer.close()
        await until(lambda: not driver.stored.size)
