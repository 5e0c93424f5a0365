"""A stream delivers exactly once and in order, whatever happens to its connections."""

import asyncio
import contextlib
import itertools
import random
import select
import struct

import msgspec
import pytest

from tests.support.dialing import Recorder, new_cluster
from tests.support.loops import on_loop, until
from tests.support.proxy import Proxy
from tidegraph.net.auth.credentials import ADMIN, WORKER, Principal, Role
from tidegraph.net.auth.handshake import Door, Identity
from tidegraph.net.auth.tls import listening_context
from tidegraph.net.connections import Listener, dial
from tidegraph.net.sockets import listen
from tidegraph.net.stream import reliable
from tidegraph.net.stream.dialer import WINDOW, client_dialer, worker_dialer
from tidegraph.net.stream.frames import MAX_FRAME, Link, frame_header
from tidegraph.net.stream.reliable import End, Open, decode, decode_signal, send_signal
from tidegraph.net.stream.sessions import Session, Sessions
from tidegraph.protocol.wire import BlobPiece, ClientHello, Welcome

PIECES = msgspec.msgpack.Decoder(list[BlobPiece])


def piece(number, data=b""):
    return BlobPiece(1, number, 0, len(data), data)


class EchoSession(Session):
    def __init__(self, principal, welcome):
        super().__init__(principal, welcome)
        self.messages, self.links, self.reason = [], [], None

    def received(self, payloads):
        for payload in payloads:
            messages = decode(PIECES, payload)
            self.messages += messages
            self.stream.send(messages)

    def link_changed(self, up):
        self.links.append(up)

    def room_made(self):
        pass

    def ended(self, reason):
        self.reason = reason


class EchoServer:
    def __init__(self, cluster, sock, epoch, lease):
        self.all = []
        self._welcome = lambda: Welcome(epoch, len(self.all) + 1, lease, "")
        self.sessions = Sessions(epoch, self._begin)
        tls = listening_context(cluster.tls.scheduler) if cluster.tls else None
        door = Door(lambda who: cluster.credential.issue(who).key, lambda: Identity(epoch), tls)
        self.listener = Listener(sock, door, self.sessions.greet)

    def _begin(self, principal, hello):
        self.all.append(EchoSession(principal, self._welcome()))
        return self.all[-1]

    def crash(self):
        self.listener.close()
        for session in self.all:
            if session.stream.link is not None:
                session.stream.link.close()


class Rig:
    """A dialer, connected through a proxy to a server that echoes."""

    def __init__(self, path, proxy, tls, lease):
        self.path, self.proxy, self.lease = path, proxy, lease
        self.cluster = new_cluster(proxy.address, tls)
        self.cluster.write(path)
        self.start_server(epoch=1)
        self.heard = Recorder()

    def start_server(self, epoch):
        sock = listen("127.0.0.1")
        self.address = self.proxy.target = f"127.0.0.1:{sock.getsockname()[1]}"
        self.server = EchoServer(self.cluster, sock, epoch, self.lease)

    def bypass_proxy(self):
        msgspec.structs.replace(self.cluster, address=self.address).write(self.path)


@contextlib.asynccontextmanager
async def connected(folder, tls=False, lease=15.0, make=client_dialer):
    async with Proxy("") as proxy:
        rig = Rig(folder / "cluster.json", proxy, tls, lease)
        rig.dialer = make(rig.path, rig.heard)
        try:
            await until(lambda: rig.heard.welcomes)
            yield rig
        finally:
            await rig.dialer.close(timeout=0.1)
            rig.server.crash()


@pytest.mark.parametrize("tls", [False, True], ids=["plain", "tls"])
@on_loop
async def test_nothing_is_lost_or_repeated_when_links_are_cut_and_damaged(tmp_path, tls):
    rng = random.Random(2)

    def tamper(data):
        # A damaged length in TLS's own framing is only found by a timeout, tested below.
        if len(data) < 3000 or rng.random() > 0.03:
            return data
        at = rng.randrange(len(data))
        return data[:at] + bytes([data[at] ^ 1 << rng.randrange(8)]) + data[at + 1 :]

    async with connected(tmp_path, tls, lease=3.0, make=worker_dialer) as rig:
        rig.proxy.tamper = tamper
        sent = [piece(n, rng.randbytes(rng.choice([0, 50, 50, 40_000]))) for n in range(600)]
        for message in sent:
            rig.dialer.send([message])
            if rng.random() < 0.2:
                await asyncio.sleep(0.004)
            if rng.random() < 0.03:
                rig.proxy.cut()
        await until(lambda: len(rig.heard.messages) >= len(sent))
        await rig.dialer.flush()
        assert rig.heard.messages == sent == rig.server.all[0].messages
        assert len(rig.heard.welcomes) == 1 and not rig.heard.ends
        assert len(rig.heard.links) >= 6
        for links in (rig.heard.links, rig.server.all[0].links):
            assert links == [False, True] * (len(links) // 2)


@on_loop
async def test_closing_while_the_welcome_is_on_its_way_is_no_error(tmp_path, caplog):
    async with connected(tmp_path) as rig:
        rig.bypass_proxy()
        for turns in range(60):  # one of them falls between the request and its reply
            dialer = client_dialer(rig.path, Recorder())
            for _ in range(turns):
                await asyncio.sleep(0)
            await dialer.close(timeout=0)
    assert not caplog.messages


@on_loop
async def test_a_silently_dead_link_is_replaced(tmp_path):
    async with connected(tmp_path, lease=1.0) as rig:
        rig.proxy.silence()
        rig.dialer.send([piece(1)])
        rig.server.all[0].stream.send([piece(2)])
        await until(lambda: len(rig.heard.messages) == 2)
        assert rig.heard.messages == [piece(2), piece(1)]
        assert rig.heard.links == [False, True] and not rig.heard.ends


@pytest.mark.parametrize("is_mid_frame", [False, True])
@pytest.mark.parametrize("make", [client_dialer, worker_dialer])
@on_loop
async def test_a_link_on_which_we_hear_but_go_unheard_is_replaced(tmp_path, make, is_mid_frame):
    async with connected(tmp_path, lease=1.0, make=make) as rig:
        session, message = rig.server.all[0], piece(1, b"last" * 100)

        def stop_there(data):
            if b"last" not in data:
                return data
            rig.proxy.tamper = lambda data: data
            rig.proxy.silence(but_replies=True)
            return data[: data.index(b"last") * is_mid_frame]

        rig.proxy.tamper = stop_there
        rig.dialer.send([message])
        async with asyncio.timeout(30):
            while not session.messages:
                session.stream.send([piece(2)])  # as a scheduler pings
                rig.server.sessions.reassure()
                await asyncio.sleep(0.01)
        assert session.messages == [message] and not rig.heard.ends


@on_loop
async def test_a_link_is_kept_while_replies_are_queued_behind_a_long_frame(tmp_path):
    async with connected(tmp_path, lease=1.5) as rig:
        rig.proxy.read_size, rig.proxy.pause = 4096, 0.02
        rig.server.all[0].stream.send([message := piece(1, bytes(200_000))])
        assert await until(lambda: rig.heard.messages) == [message]


@on_loop
async def test_a_frame_that_takes_longer_than_the_lease_gets_through(tmp_path):
    async with connected(tmp_path, lease=1.5) as rig:
        rig.proxy.read_size, rig.proxy.pause = 4096, 0.02
        rig.dialer.send([piece(1, bytes(400_000))])
        async with asyncio.timeout(30):
            while not rig.server.all[0].messages:
                await asyncio.sleep(0.1)
                rig.server.sessions.reassure()


@pytest.mark.parametrize("kept", [0, 10, 100], ids=["none", "part of its header", "part of it"])
@pytest.mark.parametrize("way", ["up", "down"])
@on_loop
async def test_a_last_frame_that_is_cut_short_is_sent_again(tmp_path, way, kept):
    """No later frame comes to show the gap, and both ends go on hearing from each other."""
    async with connected(tmp_path, lease=1.5) as rig:
        session, message = rig.server.all[0], piece(1, b"last" * 10_000)

        def shorten_once(data):
            if b"last" not in data:
                return data
            rig.proxy.tamper = lambda data: data
            return data[:kept]

        rig.proxy.tamper = shorten_once
        (rig.dialer if way == "up" else session.stream).send([message])
        await recovered(rig, message)


@on_loop
async def test_a_lost_last_frame_is_sent_again_although_the_next_beat_is_cut_short(tmp_path):
    async with connected(tmp_path, lease=1.5) as rig:
        message, victims = piece(1, b"last"), [(b"last", 0), (b"Beat", 20)]

        def shorten_in_turn(data):
            return data[: victims.pop(0)[1]] if victims and victims[0][0] in data else data

        rig.proxy.tamper = shorten_in_turn
        rig.server.all[0].stream.send([message])
        await recovered(rig, message)


async def recovered(rig, message):
    """Wait for a new link to bring the message, while the server ticks as a scheduler does."""
    async with asyncio.timeout(30):
        while not rig.heard.messages:
            await asyncio.sleep(0.02)
            rig.server.sessions.reassure()
    assert rig.heard.messages == [message] and not rig.heard.ends
    assert rig.heard.links[:2] == [False, True]


@on_loop
async def test_a_lost_welcome_does_not_make_a_second_session(tmp_path):
    async with connected(tmp_path) as rig:

        def lose_one_welcome(data):
            if b"Welcome" not in data:
                return data
            rig.proxy.tamper = lambda data: data
            return bytes(len(data))

        rig.proxy.tamper = lose_one_welcome
        rig.dialer.restart("to join again")
        await until(lambda: len(rig.heard.welcomes) == 2)
        assert len(rig.server.all) == 2 and rig.heard.failures


@pytest.mark.slow
@on_loop
async def test_four_welcomes_that_are_lost_in_a_row_do_not_use_up_the_lease(tmp_path):
    async with connected(tmp_path, make=worker_dialer) as rig:
        lost = []

        def lose_welcomes(data):
            if b"Welcome" not in data or len(lost) == 4:
                return data
            lost.append(data)
            return b""

        rig.proxy.tamper = lose_welcomes
        rig.proxy.cut()
        await asyncio.wait_for(until(lambda: rig.heard.links == [False, True]), 11)
        assert len(lost) == 4 and not rig.heard.ends


@pytest.mark.parametrize("link", ["up", "down"])
@on_loop
async def test_an_ended_session_is_told_why_and_joins_as_new(tmp_path, link):
    async with connected(tmp_path) as rig:
        if link == "down":
            rig.proxy.silence()
        rig.dialer.send([piece(1)])
        rig.server.all[0].end("its lease expired")
        if link == "down":
            rig.proxy.cut()
        await until(lambda: len(rig.heard.welcomes) == 2)
        await rig.dialer.flush()
        assert rig.heard.ends == ["its lease expired"]
        assert rig.server.all[1].messages == []


@on_loop
async def test_nothing_from_an_old_epoch_reaches_a_scheduler_that_has_moved(tmp_path):
    async with connected(tmp_path, make=worker_dialer) as rig:
        rig.server.crash()
        rig.dialer.send([piece(1)])
        await until(lambda: rig.heard.failures)
        rig.start_server(epoch=2)
        rig.proxy.target = "127.0.0.1:1"
        rig.bypass_proxy()
        await until(lambda: len(rig.heard.welcomes) == 2)
        await rig.dialer.flush()
        assert rig.heard.ends == ["the scheduler has restarted"]
        assert rig.server.all[0].messages == []


@pytest.mark.parametrize("make", [client_dialer, worker_dialer])
@on_loop
async def test_an_attempt_that_hangs_is_left_once_the_file_leads_elsewhere(
    tmp_path, monkeypatch, make
):
    """Also if the frozen scheduler kept no state, as this one does not."""
    monkeypatch.setattr("tidegraph.net.stream.dialer._HASTY_ATTEMPTS", 0)
    monkeypatch.setattr("tidegraph.net.auth.handshake.TIMEOUT", 1000.0)
    async with connected(tmp_path, lease=2.0, make=make) as rig:
        with listen("127.0.0.1") as frozen:
            rig.address = f"127.0.0.1:{frozen.getsockname()[1]}"
            rig.bypass_proxy()
            rig.server.crash()
            await until(lambda: select.select([frozen], [], [], 0)[0])
            rig.start_server(epoch=2)
            rig.bypass_proxy()
            await until(lambda: len(rig.heard.welcomes) == 2)


@pytest.mark.parametrize("make", [client_dialer, worker_dialer])
@on_loop
async def test_only_a_client_gives_up_on_an_absent_scheduler(tmp_path, make):
    async with connected(tmp_path, lease=0.1, make=make) as rig:
        rig.bypass_proxy()
        rig.server.crash()
        await until(lambda: len(rig.heard.failures) >= 6)
        assert len(rig.heard.ends) == (make is client_dialer)


@on_loop
async def test_a_sender_can_wait_for_room(tmp_path):
    async with connected(tmp_path) as rig:
        rig.proxy.silence()
        rig.dialer.send([piece(1, bytes(WINDOW))])
        waiting = asyncio.create_task(rig.dialer.writable())
        await asyncio.sleep(0.05)
        assert not waiting.done()
        rig.proxy.cut()
        await asyncio.wait_for(waiting, 30)


@on_loop
async def test_closing_delivers_what_was_sent_and_says_goodbye(tmp_path):
    async with connected(tmp_path) as rig:
        rig.proxy.cut()
        rig.dialer.send([piece(1)])
        await rig.dialer.close(timeout=30)
        session = rig.server.all[0]
        assert await until(lambda: session.reason) == "it left: closed"
        assert session.messages == [piece(1)] and not rig.heard.ends


def framed(number, ack, payload):
    return frame_header(number, ack, payload) + payload


VALID = msgspec.msgpack.encode([piece(1)])
TOO_LONG = MAX_FRAME + 1
NONSENSE = {
    "noise": (random.Random(3).randbytes(100), False),
    "oversized": (struct.pack("<IIQQQ", TOO_LONG, ~TOO_LONG & 0xFFFFFFFF, 1, 0, 0), False),
    "wrong checksum": (frame_header(1, 0, VALID) + VALID[:-1] + b"\1", False),
    "gap": (framed(2, 0, VALID), False),
    "acknowledges the future": (framed(1, 9, VALID), True),
    "not msgpack": (framed(1, 0, b"\xc1"), True),
    "unknown message": (framed(1, 0, msgspec.msgpack.encode([["Unheard", 1]])), True),
    "unknown signal": (framed(0, 0, VALID), True),
}


@pytest.mark.parametrize("name", NONSENSE)
@on_loop
async def test_damage_costs_a_link_and_nonsense_a_session_and_neither_anything_else(tmp_path, name):
    data, ends_session = NONSENSE[name]
    async with connected(tmp_path) as rig:
        link = await dial(
            rig.address, rig.cluster.scheduler_ticket(), lambda _: Link(lambda *_: None, id)
        )
        send_signal(link, Open(bytes(16), 0, ClientHello("mallory")))
        link.transport.write(data)
        await until(lambda: not link.open)
        assert rig.server.all[1].over == ends_session and not rig.server.all[1].messages

        rig.dialer.send([piece(1)])
        assert await until(lambda: rig.heard.messages) == [piece(1)]
        assert not rig.heard.links


PRINCIPALS = {
    "admin": ADMIN,
    "worker": WORKER,
    "ada": Principal(Role.ANALYST, "ada", 1),
    "ada reissued": Principal(Role.ANALYST, "ada", 2),
    "bo": Principal(Role.ANALYST, "bo", 1),
}


@pytest.mark.parametrize("epoch", [0, 1], ids=["as new", "as welcomed"])
@on_loop
async def test_a_session_is_resumed_only_with_the_credential_that_began_it(tmp_path, epoch):
    async def open_as(principal, token, epoch):
        """The scheduler's first signal, and the link."""
        credential, heard = rig.cluster.credential.issue(principal), []
        ticket = msgspec.structs.replace(rig.cluster, credential=credential).scheduler_ticket()
        link = await dial(rig.address, ticket, lambda _: Link(lambda *f: heard.extend(f[2]), id))
        send_signal(link, Open(token, epoch, ClientHello("ada")))
        return decode_signal((await until(lambda: heard))[0]), link

    async with connected(tmp_path) as rig:
        for number, (owner, caller) in enumerate(itertools.product(PRINCIPALS, repeat=2)):
            token = number.to_bytes(16)
            welcome, first = await open_as(PRINCIPALS[owner], token, 0)
            answer, second = await open_as(PRINCIPALS[caller], token, epoch)
            session = rig.server.all[-1]
            assert session.welcome == welcome and not session.over
            if caller == owner:
                assert answer == welcome
            else:
                assert isinstance(answer, End) and not session.links, (owner, caller)
            first.close()
            second.close()


def test_a_message_longer_than_a_frame_goes_in_parts(monkeypatch):
    monkeypatch.setattr(reliable, "MAX_FRAME", 1000)
    messages = [BlobPiece(1, 1, 0, size, bytes(size)) for size in (10, 5000, 990, 10)]
    sender, receiver, arrived = reliable.Stream(), reliable.Stream(), []
    sender.send(messages)
    for number, payload in enumerate(sender._unacked, 1):
        assert len(payload) <= 1000
        arrived += receiver.arrived(number, 0, [payload]) + receiver.arrived(number, 0, [payload])
    assert [piece for payload in arrived for piece in decode(PIECES, payload)] == messages
    with pytest.raises(ValueError, match="too large"):
        reliable.Stream(sends_long=False).send(messages[1:2])
