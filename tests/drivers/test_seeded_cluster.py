"""Graphs on the real drivers, under seeded faults. See ``cluster`` for what is real.

``witness`` checks each message as it passes. Checked here are the answers, the excuse for every
loss, that nothing hangs, and that nothing is left behind.
"""

import asyncio
import threading

import pytest

from tests.drivers import nemesis
from tests.drivers.cluster import Cluster
from tests.drivers.programs import Program
from tests.drivers.seeds import seeds
from tidegraph.client.remote_graph import RemoteGraph
from tidegraph.errors import GraphLost, JobCancelled, SchedulerUnavailable
from tidegraph.eventlog import replay
from tidegraph.eventlog.reader import find_logs
from tidegraph.net.transfer.hedge import HEDGED_BYTES
from tidegraph.protocol.jobs import Attach, Ending, GraphFailed, Submit
from tidegraph.protocol.names import graph_id
from tidegraph.protocol.worker_io import Fetched
from tidegraph.runtime.scheduler.sessions import outbox
from tidegraph.runtime.scheduler.state import writer

RECOVERY = 60.0
_COMPUTE = 60.0  # more than all the graphs that are open at once can need


@pytest.fixture(params=[False, True], ids=["stateless", "durable"])
def durable(request):
    """Whether the scheduler has a state folder."""
    return request.param


@pytest.fixture
def virtual(seed, tmp_path, monkeypatch, caplog, durable):
    return Cluster(seed, tmp_path, monkeypatch, caplog, durable)


class Analysts:
    """Each submits one graph after another, and checks how it ends."""

    def __init__(self, cluster, shape=None, detached=0.15, lanes=2):
        self.cluster, self.rng = cluster, cluster.rng
        self._shape, self._detached, self._lanes_each = shape, detached, lanes
        self.lost = []
        self.submitting = True
        self._lanes = {}  # each with its client's process
        cluster.client_added = self._sit_at

    def _sit_at(self, process):
        for _ in range(self._lanes_each):
            self._lanes[process.spawn(self._work(process.connection))] = process

    async def start(self):
        cluster = self.cluster
        cluster.start_scheduler()
        for _ in range(self.rng.randint(2, 4)):
            cluster.add_worker()
        for _ in range(2):
            cluster.add_client()
        await asyncio.sleep(1)

    async def finish(self):
        self.submitting = False
        lanes = [lane for lane, process in self._lanes.items() if lane.done() or not process.dead]
        ended, stuck = await asyncio.wait(lanes, timeout=RECOVERY + _COMPUTE)
        for lane in ended:
            lane.result()
        assert not stuck, self.cluster.driver.status().cluster

    async def _work(self, connection):
        remotes = []
        while self.submitting:
            for old in remotes:  # a notebook keeps its jobs, long after their session has ended
                if old.session.ended is not None:
                    old.confirm(threading.Event())
            if (session := connection._session) is not None:
                graph = graph_id(session.client, next(session.jobs))
                program = Program(self.rng, graph, self._shape)
                self._check(program, remote := await self._fly(session, program))
                remotes.append(remote)
                if remote.detached and not remote.cancelling and remote.session.ended is None:
                    await self._collect_again(session.origin, program)
            await asyncio.sleep(self.rng.uniform(0, 10))

    async def _fly(self, session, program):
        rng = self.rng
        remote = RemoteGraph(session, program.graph, detached=rng.random() < self._detached)
        parcels = list(program.parcels(rng))
        early = rng.choice([len(parcels), rng.randrange(len(parcels))])
        for parcel in parcels[:early]:
            remote.upload.add(parcel)
        tasks, edges = len(program.recipes), sum(map(len, program.inputs))
        remote.open(Submit(program.graph, tasks, edges, 1, keep_seconds=30.0 * remote.detached))
        remote.cancelling = rng.random() < 0.1
        if remote.cancelling:
            self.cluster.net.call_later(rng.choice([0.01, 3]) * rng.random(), remote.cancel)
        for parcel in parcels[early:]:
            await asyncio.sleep(rng.choice([0, 0, 0.01]))
            remote.upload.add(parcel)
            remote.upload.pump()
        if remote.detached and not remote.cancelling and rng.random() < 0.5:
            while not remote.accepted.is_set():
                await asyncio.sleep(0.01)
            if remote.failure is None:
                await self._collect_again(session.origin, program)
        return await _settled(remote)

    async def _collect_again(self, epoch, program):
        """Any client may collect a detached graph, before or after its submitter has."""

        async def collect():
            remote = RemoteGraph(session, program.graph, detached=True)
            remote.open(Attach(program.graph))
            return await _settled(remote)

        process = self.rng.choice(self.cluster.clients)
        session = process.connection._session
        if session is not None and session.origin == epoch and program.graph not in session.graphs:
            collecting = process.spawn(collect())
            while not (collecting.done() or process.dead):
                await asyncio.sleep(0.25)
            if collecting.done():
                remote = collecting.result()
                if isinstance(remote.failure, GraphLost):  # it may have expired meanwhile
                    self.lost.append(remote.failure)
                else:
                    self._check(program, remote)

    def _check(self, program, remote):
        witness, failure = self.cluster.witness, remote.failure
        if failure is None:
            assert program.failing is None
            outputs = [None if blob is None else bytes(blob) for blob in remote.outputs]
            draws = set().union(*(witness.draws.get(o[:16], ()) for o in filter(None, outputs)))
            assert len(dict(draws)) == len(draws), "the answer mixes runs of a random task"
            right = outputs == program.serial(dict(draws))
            assert right, "the answer is not the serial one"
            witness.seen["answers"] += 1
        elif isinstance(failure, GraphFailed) and failure.ending is Ending.UNSTABLE:
            assert remote.detached and failure.task in program.outputs  # it is sealed once done
            assert witness.changed_once_done(program, failure.task)
        elif isinstance(failure, GraphFailed):
            assert (failure.ending, failure.task) == (Ending.RAISED, program.failing)
            assert remote.blobs[failure.assignment] == b"raised %d" % program.failing
        elif isinstance(failure, GraphLost | SchedulerUnavailable):
            assert remote.session.ended is not None, failure
            self.lost.append(failure)
        else:
            assert isinstance(failure, JobCancelled) and remote.cancelling, failure


async def _settled(remote):
    while not remote.settled.is_set():
        await asyncio.sleep(0.25)
    return remote


def _is_knocking(process):
    """Even idle workers try each other's ports now and then, with a fetch of nothing."""
    fetches = [busy._fetch for busy in process.worker.holdings._direct._busy]
    return any(fetch and not fetch.wanted for fetch in fetches)


async def check_nothing_is_left(cluster):
    await asyncio.sleep(50)  # for leases, detached graphs and abandoned fetches to run out
    async with asyncio.timeout(10):
        while any(map(_is_knocking, cluster.workers)):
            await asyncio.sleep(0.01)
    driver, witness = cluster.driver, cluster.witness
    epoch = driver.origin
    assert not list(driver.graphs) and not driver.status().cluster.graphs
    assert not driver.relay._pulls and not any(driver.relay._owed.values())
    assert len(driver.members.clients) == len(cluster.clients)
    assert {(epoch, n) for n in driver.members.workers} == {p.name for p in cluster.workers}
    assert all(process.dead for process in cluster.drained)
    half_closed = [sock for sock in cluster.net.sockets.values() if sock.peer.fileno() < 0]
    for process in cluster.workers:
        assert not witness.operations[process.name]
        assert not witness.unsent[process.name], "an order was never sent"
        worker = process.worker.holdings
        store, blobs = worker._store, worker._blobs
        assert not (store.memory or store._disk or store.heap_bytes or worker._recipes)
        assert not list(worker._remains.offers())
        assert not (worker._graphs or worker._fetches or worker._direct._busy)
        assert not (worker._relay._owed or worker._hedged._overtaken or blobs._pulls)
        for direction in ("orders", "reports"):
            owed = [x for x in witness.owed[direction, *process.name] if b"TryLink" not in x]
            assert len(owed) <= 1  # a ping or its answer. A round of knocks is ordered with a ping
    for process in cluster.clients:
        session = process.connection._session
        assert not (session.graphs or session._asked or session._tasks)
    await _check_only_in_transit(cluster, half_closed)


async def _check_only_in_transit(cluster, half_closed):
    """Pings, knocks and the hang-ups that follow them never stop, but each must arrive."""
    channels = [
        cluster.witness.owed[direction, *process.name]
        for process in cluster.workers
        for direction in ("orders", "reports")
    ]
    last_said = [(owed, owed[-1]) for owed in channels if owed]
    await asyncio.sleep(2 * cluster.net.latency + 0.01)
    assert not any(x is last for owed, last in last_said for x in owed), "a message never arrived"
    async with asyncio.timeout(3):  # a hang-up may be behind a packet that a fault has delayed
        while any(sock.peer.in_flight for sock in half_closed):
            await asyncio.sleep(0.01)
    await asyncio.sleep(0.01)
    assert all(sock.fileno() < 0 for sock in half_closed), "a socket leaked"


def check_logs_replay(cluster):
    unread = dict(cluster.witness.steps)
    for log in find_logs(cluster.folder / "logs"):
        verdict = replay.check(log)
        assert not (verdict.error or verdict.notes)
        assert verdict.steps == unread.pop(log.path)
    assert not unread


def strike(cluster, faults):
    fault = cluster.rng.choice(faults)
    victim = cluster.rng.choice(cluster.workers * 2 + cluster.clients)
    print(f"{cluster.net.time():.3f} {fault.__name__} {victim.host}")
    return fault(cluster, victim)


@pytest.mark.parametrize("seed", seeds(6, 20))
def test_without_faults_nothing_is_recovered_from(virtual):
    """Recovery gives the right answer in spite of most bugs, so here it may not be needed."""

    async def run():
        await (analysts := Analysts(virtual)).start()
        await asyncio.sleep(30)
        await analysts.finish()
        assert not analysts.lost
        await check_nothing_is_left(virtual)

    virtual.run(run())
    witness = virtual.witness
    assert not witness.over and max(witness.starts.values()) == 1
    assert not {"LinkChanged", "Locate", "SpillDamaged", "FetchFailed"} & set(+witness.seen)
    assert not any(order.relay for order, _, _ in witness.fetches)
    if virtual.net.latency < 0.01 and not virtual.disk_wait:
        assert not witness.seen["relayed"]


@pytest.mark.parametrize("seed", seeds(3, 20))
def test_small_values_do_not_wait_for_a_link_that_drops_everything(virtual):
    async def run():
        await (analysts := Analysts(virtual)).start()
        await asyncio.sleep(virtual.rng.choice([0, 10]))  # so that some connections are open
        hosts = [process.host for process in virtual.workers + virtual.clients]
        virtual.net.blocked.update((host, hosts[0]) for host in hosts)
        await asyncio.sleep(20)
        await analysts.finish()
        assert not analysts.lost and not virtual.witness.over

    virtual.run(run())
    for order, outcome, seconds in virtual.witness.fetches:
        if order.size <= HEDGED_BYTES:
            assert isinstance(outcome, Fetched) and seconds < 1.0, order


@pytest.mark.parametrize("seed", seeds(2, 4))
def test_a_detached_answer_can_take_many_seconds_to_reach_a_distant_client(virtual, monkeypatch):
    monkeypatch.setattr(outbox, "WINDOW", 70_000)
    monkeypatch.setattr(outbox, "_UPLOAD_BYTES", 10_000)

    async def run():
        await (analysts := Analysts(virtual, (800, [900]), detached=1, lanes=1)).start()
        virtual.net.distant.update(
            {("scheduler", process.host): 0.8 for process in virtual.clients}
        )
        await asyncio.sleep(10)
        await analysts.finish()
        assert not analysts.lost
        await check_nothing_is_left(virtual)

    virtual.run(run())


@pytest.mark.parametrize("seed", seeds(6, 40))
def test_faults_within_the_lease_cost_nothing_but_time(virtual):
    async def run():
        await (analysts := Analysts(virtual)).start()
        for _ in range(5):
            await asyncio.sleep(virtual.rng.random())
            await strike(virtual, nemesis.HARMLESS)
            await asyncio.sleep(8)
        await analysts.finish()
        assert not analysts.lost and not virtual.witness.over
        await check_nothing_is_left(virtual)

        doomed = virtual.workers[0]
        virtual.kill(doomed)
        await asyncio.sleep(1.5)
        assert virtual.witness.over == {doomed.name: "exited"}, "a death went unnoticed"

    virtual.run(run())


@pytest.mark.parametrize("durable", [True], ids=["durable"])
@pytest.mark.parametrize("seed", seeds(4, 30))
def test_restarts_of_a_scheduler_that_has_a_state_cost_nothing_but_time(virtual, monkeypatch):
    monkeypatch.setattr(writer, "_SNAPSHOT_SECONDS", virtual.rng.choice([3.0, 300.0]))

    async def run():
        await (analysts := Analysts(virtual)).start()
        origin = virtual.driver.origin
        for _ in range(3):
            await asyncio.sleep(virtual.rng.random())
            await nemesis.restart_scheduler(virtual, None)
            await asyncio.sleep(8)
        await analysts.finish()
        assert virtual.driver.origin == origin and virtual.witness.seen["Restarted"] == 3
        assert not analysts.lost and not virtual.witness.over
        await check_nothing_is_left(virtual)

    virtual.run(run())
    check_logs_replay(virtual)


def test_a_seed_runs_the_same_way_each_time(tmp_path_factory, caplog, durable):
    async def run(virtual):
        await (analysts := Analysts(virtual)).start()
        for _ in range(2000):
            await asyncio.sleep(0.005)
            traces[-1].append((virtual.net.time(), virtual.net.happened.total()))
        await analysts.finish()

    traces = []
    for _ in range(2):
        with pytest.MonkeyPatch.context() as patch:
            traces.append([])
            virtual = Cluster(3, tmp_path_factory.mktemp("run"), patch, caplog, durable)
            virtual.run(run(virtual))
    parted = [first for first, second in zip(*traces, strict=True) if first != second]
    assert not parted[:1]


@pytest.mark.parametrize("seed", seeds(2, 2 * len(nemesis.REPEATABLE)))
def test_faults_within_the_lease_do_not_add_up(virtual, seed):
    fault = nemesis.REPEATABLE[seed // 2 % len(nemesis.REPEATABLE)]
    virtual.client_wait = 0.0  # so that a client has only its lease

    async def run():
        await (analysts := Analysts(virtual, (3, [1, 5000]), lanes=1)).start()
        victim = (virtual.workers if seed % 2 else virtual.clients)[0]
        for _ in range(25):
            await fault(virtual, victim)
            await asyncio.sleep(8)
        await analysts.finish()
        assert not (analysts.lost or virtual.witness.over or virtual.witness.seen["ClientLeft"])
        await check_nothing_is_left(virtual)

    virtual.run(run())


@pytest.mark.parametrize("seed", seeds(2, 8))
def test_a_disk_that_changes_what_was_spilled_changes_no_answer(virtual):
    virtual.memory = 6 << 20

    async def run():
        await (analysts := Analysts(virtual, (100, [300_000]), lanes=1)).start()
        for _ in range(4):
            await nemesis.rot(virtual, None)
        await analysts.finish()
        assert not analysts.lost and virtual.witness.seen["Spilled"]
        await check_nothing_is_left(virtual)

    virtual.run(run())


@pytest.mark.parametrize("seed", seeds(10, 80))
def test_overlapping_faults_give_no_wrong_answer_and_leave_nothing_stuck(virtual):
    async def run():
        await (analysts := Analysts(virtual)).start()
        faults, kinds = [], virtual.rng.sample(nemesis.HARMLESS + nemesis.HARMFUL, 8)
        for _ in range(16):
            await asyncio.sleep(virtual.rng.choice([0.05, 1, 6]) * virtual.rng.random())
            faults.append(asyncio.create_task(strike(virtual, kinds)))
        await asyncio.gather(*faults)
        await analysts.finish()
        await check_nothing_is_left(virtual)

    virtual.run(run())
    check_logs_replay(virtual)
