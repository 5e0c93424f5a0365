"""The scheduler's driver, with its real core, seen from the other end of its streams."""

import asyncio
import os
import random

import msgspec
import pytest

from tests.scheduler.scripted import running
from tests.support.loops import on_loop, until
from tests.support.proxy import Proxy
from tidegraph.net.auth.credentials import WORKER
from tidegraph.net.auth.handshake import Identity
from tidegraph.net.auth.users import add_user, revoke_user
from tidegraph.net.failures import Rejected
from tidegraph.protocol.control import Assign, Drain, Failed, Failure
from tidegraph.protocol.jobs import Attach, Close, Ending, GraphFailed, Outputs, Structure, Submit
from tidegraph.protocol.names import graph_id
from tidegraph.protocol.wire import (
    MISSING,
    PIECE_BYTES,
    AskCancel,
    AskDrain,
    AskKeyBlobs,
    AskProgress,
    AskStatus,
    AskWhy,
    BlobPiece,
    Preamble,
    Printed,
    PullBlob,
    RecipeChunk,
    Recipes,
    RelayPiece,
    RelayPull,
    RelayRefused,
    Uploaded,
    WorkerVersions,
)
from tidegraph.runtime.scheduler.sessions.outbox import WINDOW


def recipes(count, size=10):
    rng = random.Random(count)
    return [rng.randbytes(size) for _ in range(count)]


def through(proxy, driver, crowd):
    return crowd.copy(
        "proxied.json", msgspec.structs.replace(driver.cluster, address=proxy.address)
    )


def analyst(crowd, name):
    return crowd.copy(f"{name}.json", add_user(crowd.path, name))


@pytest.mark.parametrize(("count", "tls"), [(1, False), (50, True), (20_000, False)])
@on_loop
async def test_recipes_reach_workers_and_uploads_precede_their_announcement(tmp_path, count, tls):
    async with running(tmp_path, tls=tls) as (driver, crowd):
        workers = [await crowd.worker() for _ in range(3)]
        client = await crowd.client()
        graph = await client.submit(recipes(count, 200))
        assert await client.result(graph) == recipes(count, 200)
        for worker in workers:
            kinds = [type(message) for message in worker.of(Preamble | Recipes | Assign)]
            assert not kinds or kinds[:3] == [Preamble, Recipes, Assign]
            assert kinds.count(Preamble) <= 1
        client.send(Close(graph))
        await until(lambda: not list(driver.graphs))


@on_loop
async def test_prints_and_an_exception_arrive_before_the_failure(tmp_path):
    async with running(tmp_path) as (_, crowd):
        worker, client = await crowd.worker(working=False), await crowd.client()
        graph = await client.submit([b"x"])
        run = (await worker.first(Assign)).first
        news = [Printed(graph, 0, "stdout", "oh\n"), Uploaded(graph, [run], [b"ValueError"])]
        worker.send(*news, Failed(graph, [0], [run], Failure.RAISED, 0))
        failure = await client.first(GraphFailed)
        assert (failure.ending, failure.assignment) == (Ending.RAISED, run)
        assert client.of(Printed | Uploaded | GraphFailed) == [*news, failure]


@on_loop
async def test_a_client_that_attaches_gets_the_uploads_and_the_key_names(tmp_path):
    async with running(tmp_path) as (_, crowd):
        await crowd.worker()
        path = analyst(crowd, "ada")
        first = await crowd.client(path)
        names = BlobPiece(0, 16, 0, 5, b"names", key_names=True)
        graph = await first.submit(
            recipes(3000, 1000), lambda g: msgspec.structs.replace(names, graph=g), keep_seconds=60
        )
        await first.dialer.close()

        second = await crowd.client(path)
        second.send(Attach(graph), PullBlob(graph, 16, 0))
        assert await second.result(graph) == recipes(3000, 1000)
        assert (await second.first(BlobPiece)).data == b"names"
        assert (await second.ask(AskKeyBlobs, graph)).result.blobs == [16]


@on_loop
async def test_a_reader_that_stops_costs_one_window_and_holds_up_nobody(tmp_path):
    async with running(tmp_path) as (driver, crowd), Proxy(driver.cluster.address) as proxy:
        slow = await crowd.client(through(proxy, driver, crowd))
        blob = random.Random(1).randbytes(PIECE_BYTES)
        graph = await slow.submit(
            recipes(3000, 4000), lambda g: BlobPiece(g, 1, 0, len(blob), blob)
        )
        await slow.dialer.flush()
        session = driver.members.clients[slow.id]
        link = slow.dialer._stream.link
        link.transport.pause_reading()
        slow.send(*[PullBlob(graph, 1, 0)] * 20)

        await crowd.worker()
        other = await crowd.client()
        assert await other.result(await other.submit([b"quick"])) == [b"quick"]
        await until(lambda: driver.graphs.get(graph).uploads.spool.size > 3000 * 4000)
        assert session.stream.backlog < WINDOW + PIECE_BYTES + 3000 * 4100 // 2

        proxy.cut()
        link.transport.resume_reading()
        assert await slow.result(graph) == recipes(3000, 4000)
        await until(lambda: len(slow.of(BlobPiece)) == 20)
        assert all(piece.data == blob for piece in slow.of(BlobPiece))


@on_loop
async def test_a_spool_that_fits_neither_on_disk_nor_in_memory_fails_only_its_graph(tmp_path):
    folder = tmp_path / "spool"
    async with running(tmp_path, spool_dir=folder, spool_memory=100_000) as (_, crowd):
        folder.rmdir()
        await crowd.worker()
        client = await crowd.client()
        await client.submit(recipes(1000, 1000))
        assert (await client.first(GraphFailed)).ending is Ending.NO_SPACE
        assert await client.result(await client.submit([b"small"])) == [b"small"]


@on_loop
async def test_recipes_that_have_left_the_page_cache_still_precede_their_assignments(tmp_path):
    async with running(tmp_path, spool_dir=tmp_path) as (driver, crowd):
        client, sent = await crowd.client(), recipes(5000, 1000)
        graph = await client.submit(sent)
        await until(lambda: driver.status().driver.spooled == 5_000_000 and not driver.disk.backlog)
        file = driver.graphs.get(graph).recipes.spool.file
        os.fsync(file)
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        await crowd.worker()
        await crowd.worker()
        assert await client.result(graph) == sent


@on_loop
async def test_spools_share_the_memory_that_stands_in_for_their_disk(tmp_path):
    folder = tmp_path / "spool"
    async with running(tmp_path, spool_dir=folder, spool_memory=2_500_000) as (driver, crowd):
        folder.rmdir()
        first, second = await crowd.client(), await crowd.client()
        graph = await first.submit(recipes(1000, 1000))
        await until(lambda: driver.status().driver.stranded == 1_000_000)
        await second.submit(recipes(1000, 2000))  # alone, these would fit
        assert (await second.first(GraphFailed)).ending is Ending.NO_SPACE
        await crowd.worker()
        assert await first.result(graph) == recipes(1000, 1000)
        await until(lambda: driver.status().driver.stranded >= 2_000_000)  # its uploads as well
        assert not first.of(GraphFailed)
        first.send(Close(graph))
        await until(lambda: not driver.status().driver.stranded)


@on_loop
async def test_relays_are_answered_or_refused(tmp_path):
    async with running(tmp_path) as (driver, crowd), Proxy(driver.cluster.address) as proxy:
        holder = await crowd.worker(through(proxy, driver, crowd))
        client = await crowd.client(analyst(crowd, "ada"))
        client.send(RelayPull(70, holder.id, [5], 0, "somebody else"), RelayPull(71, 99, [5]))
        pull = await holder.first(RelayPull)
        assert pull.reader == client.dialer.cluster.credential.principal.id
        holder.send(RelayPiece(pull.ticket, [3], b"abc"))
        assert await client.first(RelayPiece) == RelayPiece(70, [3], b"abc")

        client.send(RelayPull(72, holder.id, [5]))
        await until(lambda: len(holder.of(RelayPull)) == 2)
        proxy.target = "127.0.0.1:1"
        proxy.cut()
        await until(lambda: len(client.of(RelayRefused)) == 2)
        client.send(RelayPull(73, holder.id, [5]))
        await until(lambda: len(client.of(RelayRefused)) == 3)
        assert [refusal.ticket for refusal in client.of(RelayRefused)] == [71, 72, 73]


@on_loop
async def test_paced_hedges_are_each_answered_once(tmp_path):
    async with running(tmp_path) as (_, crowd):
        holder, reader = await crowd.worker(), await crowd.worker()
        hedges = [RelayPull(n, holder.id, [n], hedge=True) for n in range(1, 201)]
        reader.send(*hedges, RelayPull(201, 99, [5], hedge=True), RelayPull(202, holder.id, [202]))
        await until(lambda: len(holder.of(RelayPull)) == 201 and reader.of(RelayRefused))
        assert holder.of(RelayPull)[0].assignments == [202]  # it has no other way, so goes first
        holder.send(*[RelayPiece(p.ticket, p.assignments, b"") for p in holder.of(RelayPull)])
        await until(lambda: len(reader.of(RelayPiece)) == 201)
        assert all(piece.sizes == [piece.ticket] for piece in reader.of(RelayPiece))
        assert reader.of(RelayRefused) == [RelayRefused(201)]


@pytest.mark.parametrize(
    "port", ["closed", "taken over", "still there", "not yet joined", "refusing", "resetting"]
)
@on_loop
async def test_only_proof_ends_a_worker_before_its_lease(tmp_path, port):
    async with (
        running(tmp_path, lease=600.0) as (driver, crowd),
        Proxy(driver.cluster.address) as proxy,
    ):
        worker = await crowd.worker(through(proxy, driver, crowd))
        await until(lambda: worker.callers and not driver.members.workers[1]._probe._joining)
        if port in ("closed", "resetting"):
            worker.close_port(reset=port == "resetting")
        elif port == "refusing":
            worker.listener.close()
        elif port != "still there":
            epoch = driver.cluster.epoch
            worker.identity = Identity(epoch, worker.id + 1) if port == "taken over" else Identity()
        proxy.target = "127.0.0.1:1"
        proxy.cut()
        if port in ("closed", "taken over"):
            await until(lambda: not driver.status().cluster.workers)
        else:
            await asyncio.sleep(0.3)
            proxy.target = driver.cluster.address
            await until(lambda: worker.links == [False, True])
            assert not worker.ends


@on_loop
async def test_a_client_that_vanishes_has_its_graphs_released(tmp_path):
    async with (
        running(tmp_path, lease=0.3) as (driver, crowd),
        Proxy(driver.cluster.address) as proxy,
    ):
        client = await crowd.client(through(proxy, driver, crowd))
        await client.submit([b"x"])
        await until(lambda: list(driver.graphs))
        proxy.target = "127.0.0.1:1"
        proxy.cut()
        await until(lambda: not list(driver.graphs) and not driver.status().cluster.graphs)


@on_loop
async def test_queries_see_what_was_sent_before_them(tmp_path):
    async with running(tmp_path) as (_, crowd):
        worker = await crowd.worker(working=False, versions={"python": "3.99"})
        client = await crowd.client()
        graph = await client.submit(recipes(5))
        assert (await client.ask(AskProgress, graph)).result.tasks == 5
        assert (await client.ask(AskWhy, graph, 4)).result.task == 4
        assert (await client.ask(AskWhy, graph, 5)).error
        assert (await client.ask(AskWhy, graph, -1)).error
        status = (await client.ask(AskStatus)).result
        assert [view.worker for view in status.cluster.workers] == [worker.id]
        assert status.driver.received["Submit"] == 1 and status.driver.spooled == 50
        assert client.of(WorkerVersions) == [WorkerVersions({"python": "3.99"})]

        assert not (await client.ask(AskCancel, graph)).error
        assert (await client.first(GraphFailed)).ending is Ending.CANCELLED
        assert (await client.ask(AskDrain, worker.id + 1, 5.0)).error
        assert not (await client.ask(AskDrain, worker.id, 5.0)).error
        assert (await worker.first(Drain)).grace == 5.0


@on_loop
async def test_an_analyst_can_touch_only_their_own_graphs(tmp_path):
    async with running(tmp_path) as (_, crowd):
        worker = await crowd.worker()
        ada, eve = [await crowd.client(analyst(crowd, name)) for name in ("ada", "eve")]
        assert eve.welcomes[0].user == "eve"  # whatever her hello claimed
        graph = await ada.submit([b"mine"], lambda g: BlobPiece(g, 1, 0, 1, b"!"), keep_seconds=60)
        assert await ada.result(graph) == [b"mine"]
        assert (await worker.first(Preamble)).owner == ada.dialer.cluster.credential.principal.id

        eve.send(Attach(graph), PullBlob(graph, 1, 0))
        assert (await eve.first(GraphFailed)).ending is Ending.UNKNOWN
        assert (await eve.first(BlobPiece)).size == MISSING
        for query in [(AskCancel,), (AskProgress,), (AskKeyBlobs,), (AskWhy, 0)]:
            assert (await eve.ask(query[0], graph, *query[1:])).error
        assert (await eve.ask(AskDrain, worker.id, 1.0)).error
        assert not eve.of(Uploaded | Outputs)
        assert (await ada.ask(AskProgress, graph)).result.state == "done"


@on_loop
async def test_roles_are_enforced(tmp_path):
    async with running(tmp_path) as (driver, crowd):
        workers_file = crowd.copy("worker.json", driver.cluster.issue(WORKER))
        worker = await crowd.worker(workers_file)
        assert worker.welcomes
        assert isinstance((await crowd.client(workers_file)).failures[0], Rejected)

        impostor = await crowd.client(analyst(crowd, "eve"))
        impostor.hello = worker.hello
        impostor.dialer.restart("to come back as a worker")
        assert "cannot be used to join" in str((await until(lambda: impostor.failures))[0])


@on_loop
async def test_revocation_ends_sessions_and_graphs(tmp_path):
    async with running(tmp_path, lease=1.0) as (driver, crowd):
        client = await crowd.client(analyst(crowd, "eve"))
        await client.submit([b"x"], keep_seconds=600)
        await until(lambda: list(driver.graphs))
        revoke_user(crowd.path, "eve")
        assert "revoked" in (await until(lambda: client.ends))[0]
        add_user(crowd.path, "eve")
        client.failures.clear()
        assert isinstance((await until(lambda: client.failures))[0], Rejected)
        await until(lambda: all(g.state == "failed" for g in driver.status().cluster.graphs))


NONSENSE = {
    "another's id": lambda mine, theirs: [Submit(theirs + 1, 1, 0, 1)],
    "an id twice": lambda mine, theirs: [Submit(mine, 1, 0, 1)] * 2,
    "another's recipes": lambda mine, theirs: [RecipeChunk(theirs, 0, b"", b"")],
    "another's preamble": lambda mine, theirs: [Preamble(theirs, b"")],
    "negative size": lambda mine, theirs: [Submit(mine, -5, 0, 1)],
    "too many recipes": lambda mine, theirs: [
        Submit(mine, 1, 0, 1),
        RecipeChunk(mine, 2, bytes(8), b""),
    ],
    "a task that reads itself": lambda mine, theirs: [
        Submit(mine, 1, 1, 1),
        Structure(mine, b"\1\0\0\0", bytes(2), b"\1", bytes(4)),
    ],
    "ragged columns": lambda mine, theirs: [
        Submit(mine, 1, 0, 1),
        Structure(mine, bytes(3), bytes(2), b"\1", b""),
    ],
    "a worker's message": lambda mine, theirs: [Uploaded(theirs, [1], [b"forged"])],
    "an empty relay": lambda mine, theirs: [RelayPull(1, 1, [])],
}


@pytest.mark.parametrize("name", NONSENSE)
@on_loop
async def test_nonsense_ends_that_client_and_nothing_else(tmp_path, name):
    async with running(tmp_path) as (driver, crowd):
        good, bad = await crowd.client(), await crowd.client()
        graph = await good.submit([b"fine"])
        bad.send(*NONSENSE[name](graph_id(bad.id, 1), graph))
        await until(lambda: bad.ends)
        await crowd.worker()
        assert await good.result(graph) == [b"fine"]
        assert [data.id for data in driver.graphs] == [graph]
