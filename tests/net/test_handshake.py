"""Nobody gets past a port without credentials."""

import asyncio
import contextlib
import dataclasses
import os
import random
import socket

import psutil
import pytest
from msgspec.structs import replace

from tests.support import blocking
from tests.support.dialing import new_cluster
from tests.support.loops import on_loop, until
from tests.support.proxy import Proxy
from tidegraph.net.auth import handshake
from tidegraph.net.auth.credentials import WORKER, Principal, Role
from tidegraph.net.auth.handshake import Identity
from tidegraph.net.connections import Listener, dial
from tidegraph.net.failures import HandshakeTimeout, Rejected
from tidegraph.net.sockets import listen, raise_file_limit, split_address
from tidegraph.protocol.names import PROTOCOL_VERSION

ADA = Principal(Role.ANALYST, "ada", 7)
IDENTITY = Identity(5, 3)

both_ways = pytest.mark.parametrize("tls", [False, True], ids=["plain", "tls"])


class Echo(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.transport.write(data)


class Port:
    """A worker's port, which echoes to whoever gets in."""

    def __init__(self, tls=False, **limits):
        sock = listen("127.0.0.1")
        self.address = f"127.0.0.1:{sock.getsockname()[1]}"
        self.cluster = new_cluster(self.address, tls)
        self.admitted = []
        door = self.cluster.issue(WORKER).worker_door(lambda: IDENTITY)
        self.listener = Listener(sock, door, self._admit, **limits)

    def _admit(self, principal):
        self.admitted.append(principal)
        return Echo()

    async def visit(self, ticket, address=None):
        def talk():
            sock, identity = blocking.dial(address or self.address, ticket)
            with sock:
                sock.sendall(b"the plans")
                assert sock.recv(100) == b"the plans"
            return identity

        return await asyncio.to_thread(talk)

    def close(self):
        self.listener.close()


async def is_closed(reader):
    with contextlib.suppress(ConnectionError):
        await asyncio.wait_for(reader.read(), 30)
    return True


@both_ways
@on_loop
async def test_each_role_gets_in_as_itself_and_learns_who_answers(tls):
    with contextlib.closing(Port(tls)) as port:
        files = [port.cluster, port.cluster.issue(WORKER), port.cluster.issue(ADA)]
        for file in files:
            assert await port.visit(file.worker_ticket()) == IDENTITY
        assert port.admitted == [file.credential.principal for file in files]


@both_ways
@on_loop
async def test_wrong_credentials_are_refused(tls):
    with contextlib.closing(Port(tls)) as port:
        ticket = port.cluster.issue(ADA).worker_ticket()
        forgeries = [
            dataclasses.replace(ticket, key=os.urandom(32)),
            dataclasses.replace(ticket, principal=WORKER),
            dataclasses.replace(ticket, principal=Principal(Role.ANALYST, "grace", 7)),
            dataclasses.replace(ticket, principal=Principal(Role.ANALYST, "ada", 8)),
            new_cluster(port.address, tls).worker_ticket(),
        ]
        for forgery in forgeries:
            with pytest.raises(Rejected):
                await dial(port.address, forgery, lambda _: Echo())
        assert not port.admitted


def test_a_listener_without_the_key_is_found_out():
    exchange = handshake.knock(new_cluster("localhost:1").scheduler_ticket())
    greeting, size = next(exchange)
    proof, size = exchange.send(greeting[:size])
    with pytest.raises(Rejected, match="could not prove"):
        exchange.send((b"\1" + bytes(16) + proof)[:size])


@on_loop
async def test_a_recorded_handshake_cannot_be_replayed():
    with contextlib.closing(Port()) as port:
        exchange = handshake.knock(port.cluster.worker_ticket())
        reader, writer = await asyncio.open_connection(*split_address(port.address))
        greeting, size = next(exchange)
        writer.write(greeting)
        proof, _ = exchange.send(await reader.readexactly(size))
        writer.write(proof)
        await until(lambda: port.admitted)
        writer.close()

        reader, writer = await asyncio.open_connection(*split_address(port.address))
        writer.write(greeting + proof)
        assert await is_closed(reader)
        writer.close()
        assert len(port.admitted) == 1


@on_loop
async def test_other_protocol_versions_are_refused_by_number():
    with contextlib.closing(Port()) as port:
        exchange = handshake.knock(port.cluster.worker_ticket(), version=99)
        reader, writer = await asyncio.open_connection(*split_address(port.address))
        greeting, size = next(exchange)
        writer.write(greeting)
        with pytest.raises(Rejected, match=f"version 99 here but {PROTOCOL_VERSION} at the other"):
            exchange.send(await reader.readexactly(size))
        assert await is_closed(reader)
        writer.close()


@on_loop
async def test_builds_that_send_functions_in_the_earlier_form_are_refused():
    with contextlib.closing(Port()) as port:
        exchange = handshake.knock(port.cluster.worker_ticket(), version=3)
        reader, writer = await asyncio.open_connection(*split_address(port.address))
        greeting, size = next(exchange)
        writer.write(greeting)
        with pytest.raises(Rejected, match="version 3 here"):
            exchange.send(await reader.readexactly(size))
        writer.close()


@on_loop
async def test_tls_hides_everything():
    with contextlib.closing(Port(tls=True)) as port:
        async with Proxy(port.address) as proxy:
            await port.visit(port.cluster.issue(ADA).worker_ticket(), proxy.address)
        assert proxy.seen and b"the plans" not in proxy.seen and b"ada\0" not in proxy.seen


@both_ways
@on_loop
async def test_garbage_closes_only_its_own_connection(tls):
    rng = random.Random(1)
    with contextlib.closing(Port(tls, timeout=0.5)) as port:
        greeting, _ = next(handshake.knock(port.cluster.worker_ticket()))

        async def babble(data):
            reader, writer = await asyncio.open_connection(*split_address(port.address))
            writer.write(data)
            assert await is_closed(reader)
            writer.close()

        await asyncio.gather(
            *(
                babble(greeting[: rng.randrange(130)] + rng.randbytes(rng.choice([0, 200, 70_000])))
                for _ in range(100)
            )
        )
        assert not port.admitted
        assert await port.visit(port.cluster.worker_ticket()) == IDENTITY


@both_ways
@on_loop
async def test_a_thousand_idle_strangers_are_bounded_and_shut_nobody_out(tls):
    raise_file_limit()
    with contextlib.closing(Port(tls, max_strangers=100)) as port, contextlib.ExitStack() as stack:
        before = psutil.Process().num_fds()
        for count in range(1000):
            stack.enter_context(socket.create_connection(split_address(port.address)))
            if count % 20 == 0:
                await asyncio.sleep(0.001)
            assert port.listener.strangers <= 100
        assert await port.visit(port.cluster.worker_ticket()) == IDENTITY
        await until(lambda: psutil.Process().num_fds() <= before + 1000 + 110)


@on_loop
async def test_a_frozen_listener_is_told_from_an_absent_one():
    with listen("127.0.0.1") as server:
        cluster = new_cluster(f"127.0.0.1:{server.getsockname()[1]}")
        ticket = cluster.scheduler_ticket()
        with pytest.raises(HandshakeTimeout):
            await dial(cluster.address, ticket, lambda _: Echo(), timeout=0.1, connect_timeout=30)
        with pytest.raises(HandshakeTimeout):
            blocking.dial(cluster.address, ticket, timeout=0.2)
    with pytest.raises(ConnectionRefusedError):
        await dial(cluster.address, ticket, lambda _: Echo())


@pytest.mark.parametrize("port_of", ["scheduler", "worker"])
@on_loop
async def test_whoever_takes_a_port_cannot_relay_its_callers_to_another(port_of):
    async def relay(reader, writer):
        async def copy(source, sink):
            with contextlib.closing(sink), contextlib.suppress(OSError):
                while data := await source.read(1000):
                    sink.write(data)

        far_reader, far_writer = await asyncio.open_connection(*living.getsockname())
        await asyncio.gather(copy(reader, far_writer), copy(far_reader, writer))

    def admit(principal):
        admitted.append(principal)
        return Echo()

    living, admitted = listen("127.0.0.1"), []
    async with await asyncio.start_server(relay, "127.0.0.1") as stranger:
        left = f"127.0.0.1:{stranger.sockets[0].getsockname()[1]}"
        ticket = getattr(replace(new_cluster(left), home=left), f"{port_of}_ticket")()
        door = handshake.Door(lambda _: ticket.key, lambda: IDENTITY, None)
        with contextlib.closing(Listener(living, door, admit)):
            with pytest.raises(Rejected):
                await dial(left, ticket, lambda _: Echo())
            assert not admitted
            direct = await dial(f"127.0.0.1:{living.getsockname()[1]}", ticket, lambda _: Echo())
            direct.transport.close()
