"""Garbage and well-formed nonsense on every port, while another user's graph is running."""

import asyncio
import contextlib
import random
import socket
import ssl
import time
from array import array

import pytest
import uvloop

from tests.faults.nonsense import Inventor
from tests.faults.rig import AMPLE, Stencil
from tests.support import blocking
from tests.support.dialing import Recorder
from tests.support.loops import until
from tests.support.shell import reserved_address
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.auth.users import add_user
from tidegraph.net.sockets import listen, split_address
from tidegraph.net.stream.dialer import client_dialer, worker_dialer
from tidegraph.net.stream.frames import frame_header
from tidegraph.net.transfer import frames as transfer_frames
from tidegraph.protocol import wire
from tidegraph.protocol.control import Assign
from tidegraph.protocol.jobs import Close, Structure, Submit
from tidegraph.protocol.names import graph_id

slow = pytest.mark.slow
ROUNDS = [150, pytest.param(3000, marks=slow)]


@contextlib.contextmanager
def bystander(rig, *options):
    """A graph that is half done during the block, and must neither notice nor pay for it."""
    rig.start(0, AMPLE, *options)
    rig.add_workers(2, "--slots=3")
    before = rig.client.status().driver.worker_pids
    work = Stencil(rig, width=2)
    work.reach(4)
    yield
    work.finish()
    assert not rig.diary.repeats()
    assert before.items() <= rig.client.status().driver.worker_pids.items()


def throw(sock: socket.socket, data: bytes) -> None:
    """Send it, and wait until the other side has dealt with it and closed."""
    with sock, contextlib.suppress(ConnectionError, ssl.SSLEOFError):
        sock.sendall(data)
        with contextlib.suppress(OSError):
            socket.socket.shutdown(sock, socket.SHUT_WR)
        while socket.socket.recv(sock, 1 << 16):
            pass


@pytest.mark.parametrize("tls", ["--no-tls", pytest.param("--tls", marks=slow)])
def test_random_bytes_on_every_port_before_and_after_the_handshake(rig, tls):
    with reserved_address() as http, bystander(rig, tls, f"--http={http}"):
        cluster, status = ClusterFile.read(rig.cluster_file), rig.client.status()
        holder = status.cluster.workers[0]
        inventor = Inventor(0, {"epoch": [status.driver.epoch], "worker": [holder.worker]})
        draw = random.Random(0)
        for _ in range(100):
            noise = draw.randbytes(draw.choice([1, 30, 100, 5000, 100_000]))
            for address in (cluster.address, holder.address, http):
                opening = draw.choice([b"", b"tidegrph", b"GET /", b"\x16\x03\x01"])
                throw(socket.create_connection(split_address(address), 30), opening + noise)
            framed = frame_header(draw.randrange(3), draw.randrange(3), noise) + noise
            sock, _ = blocking.dial(cluster.address, cluster.scheduler_ticket(), 30)
            throw(sock, draw.choice([noise, framed]))
            kind = draw.choice(list(transfer_frames.Kind))
            request = inventor.message(transfer_frames.Request)
            for data in (
                noise,
                transfer_frames.header(kind, noise) + noise,
                transfer_frames.frame(transfer_frames.Kind.REQUEST, request),
            ):
                throw(blocking.dial(holder.address, cluster.worker_ticket(), 30)[0], data)


def diamond(graph: int) -> list:
    """A valid submission of four tasks, whose recipes are garbage."""
    counts, inputs = array("i", [0, 1, 1, 2]).tobytes(), array("i", [0, 0, 1, 2]).tobytes()
    return [
        Submit(graph, 4, 4, 1),
        wire.Preamble(graph, b"nonsense"),
        Structure(graph, counts, bytes(8), b"\0\0\0\1", inputs),
        wire.BlobPiece(graph, 0, 0, 4, b"blob"),
        wire.RecipeChunk(graph, 4, array("I", [1] * 4).tobytes(), b"abcd"),
    ]


async def deliver(dialer, messages) -> None:
    dialer.send(messages)
    await asyncio.wait_for(dialer.flush(), 30)


@pytest.mark.parametrize("rounds", ROUNDS)
def test_nonsense_and_malformed_graphs_from_an_analyst(rig, rounds):
    async def fuzz(path, inventor):
        dialer = client_dialer(path, Recorder())
        for job in range(1, rounds + 1):
            graph = graph_id((await until(lambda: dialer.welcome)).id, job)
            inventor.known["graph"] = inventor.known["source"] = [graph, graph - 1, *theirs]
            messages = diamond(graph)
            for _ in range(job % 3):
                index = inventor.random.randrange(len(messages))
                messages[index] = inventor.mutate(messages[index])
            extras = [inventor.message(wire.ClientToScheduler) for _ in range(3 - job % 3)]
            await deliver(dialer, messages)
            await deliver(dialer, [*extras, Close(graph - 2)])
        await dialer.close()

    with bystander(rig):
        theirs = [graph.graph for graph in rig.client.status().cluster.graphs]
        add_user(rig.cluster_file, "eve").write(rig.folder / "eve")
        uvloop.run(fuzz(rig.folder / "eve", Inventor(0, {"holder": [1, 2]})))
        for graph in rig.client.status().cluster.graphs:
            if graph.detached:
                rig.command("cancel", graph.graph)


@pytest.mark.parametrize("rounds", ROUNDS)
def test_nonsense_from_a_worker(rig, rounds):
    """A worker is trusted about its own runs, so this one lies only about a decoy graph's."""

    async def fuzz(inventor, decoys):
        with listen("127.0.0.1") as spare:
            address = f"127.0.0.1:{spare.getsockname()[1]}"
        heard = Recorder(wire.WorkerHello(address, "liar", 2, 1 << 30, time.monotonic(), 0, {}))
        dialer, decoy = worker_dialer(rig.cluster_file, heard), None
        for _ in range(rounds):
            if decoy is None or decoy.done():
                graph = {("x", i): (time.sleep, 0.1) for i in range(50)}
                decoy = decoys.submit(graph | {"all": (len, list(graph))}, "all")
            await until(lambda: dialer.welcome)
            number = decoy._remote.graph
            known = inventor.known = {"graph": [number], "holder": [1, 2], "peers": [1, 2]}
            for assign in heard.messages[-20:]:
                if isinstance(assign, Assign) and assign.graph == number:
                    known |= {"tasks": assign.tasks[:1], "assignments": [assign.first]}
            await deliver(dialer, [inventor.message(wire.WorkerToScheduler)])
            rig.client.status()
        await dialer.close()

    with bystander(rig):
        decoys = rig.connect()
        uvloop.run(fuzz(Inventor(0, {}), decoys))
        decoys.close()
