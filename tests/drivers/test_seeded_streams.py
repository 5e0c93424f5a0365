"""The real dialer against the real sessions, over a network that does its worst.

Each end of every session sends messages that name the session and count from 0. Whatever happens,
each end must be given a prefix of what the other sent, and all of it once the faults stop.
"""

import asyncio
import random

import msgspec
import pytest

from tests.drivers.seeds import seeds
from tests.support.dialing import Recorder, new_cluster
from tests.support.virtual_network import DAMAGE, Network
from tests.support.virtual_time import Process
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.auth.handshake import Door, Identity
from tidegraph.net.connections import Listener
from tidegraph.net.stream import dialer, sessions
from tidegraph.net.stream import reliable as stream
from tidegraph.protocol.wire import Printed, Welcome

LEASE = 15.0
_decode = msgspec.msgpack.Decoder(list[Printed]).decode


class Tally:
    """One end of one session."""

    def __init__(self, welcome, complaints):
        self.name = welcome.epoch * 1000 + welcome.id
        self.sent = self.got = 0
        self.complaints = complaints  # production code would catch a failed assertion
        self.up, self.reason = True, None

    def make(self, rng):
        count = rng.choice([1, 1, 3, 30])
        sizes = [rng.choice([0, 0, 0, 100, 100, 20_000]) for _ in range(count)]
        self.sent += count
        numbered = enumerate(sizes, self.sent - count)
        return [Printed(self.name, number, str(size), "x" * size) for number, size in numbered]

    def take(self, messages):
        for message in messages:
            size = message.stream
            due = Printed(self.name, self.got, size, "x" * int(size))
            self.expect(message == due, f"{message.graph}.{message.task} came for {self.got}")
            self.expect(self.reason is None, "a message came after the end")
            self.got += 1

    def link_changed(self, up):
        self.expect(up != self.up and self.reason is None, f"a needless link_changed({up})")
        self.up = up

    def ended(self, reason):
        self.expect(self.reason is None, "it ended twice")
        self.reason = reason

    def expect(self, condition, complaint):
        if not condition:
            self.complaints.append(f"session {self.name}: {complaint}")


class Served(sessions.Session):
    def __init__(self, principal, welcome, complaints):
        super().__init__(principal, welcome)
        self.tally = Tally(welcome, complaints)

    def received(self, payloads):
        for payload in payloads:
            self.tally.take(_decode(payload))

    def link_changed(self, up):
        self.tally.link_changed(up)

    def room_made(self):
        pass

    def ended(self, reason):
        self.tally.ended(reason)


class Dialing(Recorder):
    def __init__(self, complaints):
        super().__init__()
        self.tallies, self.complaints = [], complaints

    def joined(self, welcome):
        if self.tallies and self.tallies[-1].reason is None:
            self.complaints.append("a session began before the last had ended")
        self.tallies.append(Tally(welcome, self.complaints))

    def received(self, messages):
        self.tallies[-1].take(messages)

    def link_changed(self, up):
        self.tallies[-1].link_changed(up)

    def ended(self, reason):
        print(f"{asyncio.get_running_loop().time():.3f} ended: {reason}")
        self.tallies[-1].ended(reason)


class Trial:
    def __init__(self, net, seed, path):
        self.net, self.rng, self.path = net, random.Random(seed), path
        self.complaints, self.served, self.epoch = [], {}, 0
        self.cluster = new_cluster("scheduler:1")
        self.near, self.handler = Process("near"), Dialing(self.complaints)
        self.gives_up = self.rng.random() < 0.5
        self.talking = True

    async def start(self):
        self.start_scheduler()
        self.near.spawn(self._dial())
        await asyncio.sleep(1)

    def start_scheduler(self):
        self.epoch += 1
        self.far = Process("scheduler")
        self.far.spawn(self._serve(self.epoch))

    async def _serve(self, epoch):
        mine = []

        def begin(principal, _):
            mine.append(
                Served(principal, Welcome(epoch, len(mine) + 1, LEASE, ""), self.complaints)
            )
            self.served[mine[-1].tally.name] = mine[-1]
            return mine[-1]

        table = sessions.Sessions(epoch, begin)
        door = Door(lambda _: self.cluster.credential.key, lambda: Identity(epoch), None)
        Listener(self.net.listen("scheduler", [1]), door, table.greet)
        self.cluster.write(self.path)
        while True:
            await asyncio.sleep(self.rng.choice([0, 0.01, 1.0]))
            table.reassure()
            if self.talking and mine and not mine[-1].over:
                mine[-1].stream.send(mine[-1].tally.make(self.rng))

    async def _dial(self):
        timeout = dialer.OUTAGE_TIMEOUT if self.gives_up else None
        self.dialer = dialer.Dialer(self.path, self.handler, Printed, outage_timeout=timeout)
        while True:
            await asyncio.sleep(self.rng.choice([0, 0.01, 1.0]))
            await self.dialer.writable()
            self.handler.complaints += ["no room"] * (self.dialer.backlog >= dialer.WINDOW)
            if self.talking and self.dialer.welcome is not None:
                self.dialer.send(self.handler.tallies[-1].make(self.rng))

    @property
    def ends(self):
        near = self.handler.tallies[-1]
        return near, self.served[near.name].tally

    async def survivable_fault(self):
        """One that must cost no session."""
        net, rng = self.net, self.rng
        links = net.connections(rng.choice(["near", "scheduler"]))
        kind = rng.choice(["damage", "damage", "cut", "silence", "block", "freeze"])
        print(f"{net.time():.3f} {kind}")
        match kind:
            case "damage":
                for sock in links:
                    sock.doom = rng.choice(DAMAGE)
            case "cut":
                for sock in links:
                    sock.cut()
            case "silence":
                for sock in links:
                    sock.silence(both_ways=rng.random() < 0.5)
            case "block":
                routes = [("near", "scheduler"), ("scheduler", "near")]
                net.blocked.update(rng.sample(routes, rng.randint(1, 2)))
                await asyncio.sleep(rng.uniform(0, 8 if self.gives_up else 40))
                net.blocked.clear()
            case "freeze":
                process = rng.choice([self.near, self.far])
                process.frozen = True
                await asyncio.sleep(rng.uniform(0, 40))
                process.thaw()

    async def fatal_fault(self):
        rng = self.rng
        match rng.choice(["restart", "dismiss", "leave"]):
            case "restart":
                self.net.kill(self.far)
                await asyncio.sleep(rng.choice([0, 1, 5]))
                self.start_scheduler()
            case "dismiss" if self.served:
                self.far.call(self.served[max(self.served)].end, "dismissed")
            case "leave":
                self.near.call(self.dialer.restart, "left")

    async def settle(self, seconds):
        """Both ends fall silent, so no later message can shake a lost one loose."""
        self.talking = False
        await asyncio.sleep(seconds)
        assert not self.complaints
        near, far = self.ends
        assert (near.reason, far.reason, near.up, far.up) == (None, None, True, True)
        assert (near.got, far.got) == (far.sent, near.sent)
        assert not self.dialer.backlog and not self.served[far.name].stream.backlog
        self.talking = True


@pytest.fixture
def trial(seed, tmp_path, monkeypatch):
    rng = random.Random(f"limits {seed}")
    monkeypatch.setattr(dialer, "random", random.Random(seed))
    monkeypatch.setattr(ClusterFile, "write", lambda self, path: path.write_bytes(_json(self)))
    for module, name, small in [
        (stream, "MAX_FRAME", 30_000),
        (dialer, "WINDOW", 100_000),
        (sessions, "_BULK_PER_TURN", 1),
    ]:
        if rng.random() < 0.5:
            monkeypatch.setattr(module, name, small)
    return Trial(Network(seed), seed, tmp_path / "cluster.json")


_json = msgspec.json.encode  # without the fsync, which would be most of these tests' time


@pytest.mark.parametrize("seed", seeds(40, 200))
def test_a_session_survives_each_fault_well_within_its_lease(trial):
    async def run():
        await trial.start()
        for _ in range(8):
            await asyncio.sleep(trial.rng.random())
            await trial.survivable_fault()
            await asyncio.sleep(trial.rng.choice([0, 1]))
            await trial.settle(LEASE * 0.8)
            assert len(trial.served) == len(trial.handler.tallies) == 1
        near, far = trial.ends
        trial.talking = False
        trial.near.call(trial.dialer.send, near.make(trial.rng))
        for sock in trial.net.connections("near"):
            sock.doom = trial.rng.choice([None, "cut", "flip"])
        await trial.near.spawn(trial.dialer.close())
        await asyncio.sleep(3)
        assert (far.got, far.reason, near.reason) == (near.sent, "it left: closed", None)
        assert not trial.net.sockets

    trial.net.complete(run())


@pytest.mark.parametrize("seed", seeds(40, 200))
def test_each_end_gets_a_prefix_of_its_own_session_whatever_happens(trial):
    async def run():
        await trial.start()
        trial.net.damage_rate = trial.rng.choice([0.003, 0.03, 0.15])
        for _ in range(20):
            await asyncio.sleep(trial.rng.choice([0.001, 0.1, 3]) * trial.rng.random())
            await trial.rng.choice([trial.survivable_fault, trial.fatal_fault])()
        trial.net.heal()
        await trial.settle(2 * LEASE)
        for near in trial.handler.tallies:
            assert "handle" not in (near.reason or "")
        names = [near.name for near in trial.handler.tallies]
        assert names == sorted(set(names))

    trial.net.complete(run())
