"""The idle connections to workers' ports, when many are wanted at once."""

import asyncio
import contextlib

from tests.support.dialing import new_cluster
from tests.support.loops import on_loop
from tidegraph.net.auth.handshake import Identity
from tidegraph.net.sockets import listen
from tidegraph.runtime.scheduler.sessions.probe import Pace, Probe


@contextlib.contextmanager
def probing(sock, count, linked):
    address, pace = f"127.0.0.1:{sock.getsockname()[1]}", Pace()
    ticket = new_cluster(address, tls=True).worker_ticket()
    probes = [Probe(address, ticket, Identity(1, 1), lambda: linked, pace) for _ in range(count)]
    try:
        yield probes
    finally:
        for probe in probes:
            probe.close()


async def most_calls_in_a_turn(sock, count):
    """Accept this many connections, and answer none."""
    callers, most = [], 0
    sock.setblocking(False)
    async with asyncio.timeout(8):  # less than a handshake is given
        while (before := len(callers)) < count:
            await asyncio.sleep(0)
            with contextlib.suppress(BlockingIOError):
                while True:
                    callers.append(sock.accept()[0])
            most = max(most, len(callers) - before)
    for caller in callers:
        caller.close()
    return most


@on_loop
async def test_handshakes_begin_a_few_at_a_time_even_if_none_is_answered():
    with listen("127.0.0.1") as sock, probing(sock, 60, linked=True):
        most = await most_calls_in_a_turn(sock, 60)
    assert most <= 8


@on_loop
async def test_a_refusal_alone_is_not_believed_of_a_worker_that_had_to_wait():
    with contextlib.ExitStack() as stack:
        with listen("127.0.0.1") as sock:
            first, *_, last = stack.enter_context(probing(sock, 20, linked=False))
        assert await first.has_exited()
        assert not await last.has_exited()


@on_loop
async def test_when_every_link_breaks_the_ports_are_tried_a_few_at_a_time():
    """All at once, their handshakes kept a scheduler too busy to let any worker back in."""
    with listen("127.0.0.1") as sock, probing(sock, 60, linked=False) as probes:
        for probe in probes:
            probe.close()  # so that only these calls are counted
        looks = [asyncio.create_task(probe.has_exited()) for probe in probes]
        most = await most_calls_in_a_turn(sock, 60)
        for look in looks:
            look.cancel()
    assert most <= 8
