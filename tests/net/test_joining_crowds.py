"""A client does not wait behind a crowd of workers that are joining."""

import asyncio
import contextlib
import socket

from tests.support.loops import on_loop, until
from tidegraph.net.acceptor import Acceptor
from tidegraph.net.auth.credentials import ADMIN, WORKER
from tidegraph.net.auth.handshake import Ticket
from tidegraph.net.auth.tls import dialing_context, generate_certificate
from tidegraph.net.connections import identify
from tidegraph.net.sockets import join_address, listen

CROWD = 120


async def first_words(principal) -> bytes:
    loop, context = asyncio.get_running_loop(), dialing_context(generate_certificate("x").public())
    with listen("127.0.0.1") as port:
        port.setblocking(False)
        address = join_address(*port.getsockname())
        dialing = asyncio.create_task(identify(address, Ticket(principal, b"", context), 60))
        with (await loop.sock_accept(port))[0] as sock:
            words = await loop.sock_recv(sock, 1 << 16)
        with contextlib.suppress(OSError):
            await dialing
    return words


@on_loop
async def test_a_client_overtakes_workers_that_dialed_first():
    async def admit(sock):
        with sock:
            admitted.append(sock.recv(1 << 16))

    admitted, worker, client = [], await first_words(WORKER), await first_words(ADMIN)
    with contextlib.ExitStack() as stack:
        port = stack.enter_context(listen("127.0.0.1"))
        for words in [*[worker] * CROWD, client]:
            stack.enter_context(socket.create_connection(port.getsockname())).sendall(words)
        stack.callback(Acceptor(port, admit, timeout=60).close)
        await until(lambda: len(admitted) > CROWD)
    assert admitted.index(client) < CROWD // 2
