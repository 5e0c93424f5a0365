"""The fault phase: a seeded series of mishaps, timed by the progress of the work.

Most faults heal by the end of the phase. Killed, frozen and cut-off workers may stay so.
"""

from collections.abc import Callable
from random import Random
from typing import Final

from tidegraph.protocol import scheduler_io as io
from tidegraph.sim.plans import Plan
from tidegraph.sim.timeline import NEVER, Action
from tidegraph.sim.worker import Worker
from tidegraph.sim.workload import Workload, log_uniform
from tidegraph.sim.world import World

_MOMENTS: Final = [
    "announcement",
    "cancel",
    "fetch",
    "grant",
    "relay",
    "replica",
    "rerun",
    "retract",
    "spill",
    "spill",
]
_AMBUSH_SECONDS: Final = 5.0


class Nemesis:
    def __init__(self, world: World, workload: Workload, rng: Random) -> None:
        self.last_fault = -NEVER  # when the last one will have healed
        self._world = world
        self._workload = workload
        self._rng = rng
        self._left = rng.choice((0, 1, 1, 2, 3, 5, 8, 15, 30))
        self._mean_gap = workload.tasks * rng.uniform(0.5, 1.5) / max(1, self._left)
        self._kinds = rng.choices(list(FAULTS), list(FAULTS.values()), k=rng.randint(1, 6))
        if "tight" in workload.features:
            self._kinds += rng.choices(_DISK_FAULTS, k=rng.randint(0, 2))
        self._ambushes = rng.choice((0, 0, 1, 2, 6))
        self._eagerness = rng.choice((0.05, 0.3, 1.0))
        moments = rng.sample(_MOMENTS, rng.randint(1, 4))
        if workload.theme:
            kinds, moments = _THEMED[workload.theme]
            self._kinds = [*rng.choices(kinds, k=3), self._kinds[0]]
            self._ambushes += 1
        if workload.theme == "rot":
            self._kinds.pop()
        self._ambush_kinds = self._kinds + [kill] * (workload.theme != "rot")
        world.temptations = dict.fromkeys(moments, self._ambush)

    def run(self, clients_until: float) -> None:
        world = self._world
        self._arm()
        pause = 0.01
        while world.now <= max(clients_until, self.last_fault) or self._left or self._ambushes:
            world.run_for(pause)
            pause = min(1.0, 2 * pause)
            if world.now > clients_until and all(job.outcome for job in world.jobs.values()):
                self._left = self._ambushes = 0
            elif not self._left and world.now > max(0.0, self.last_fault) + _AMBUSH_SECONDS:
                self._ambushes = 0
        sound = [w for w in world.living_workers() if not (w.frozen or w.draining or w.up.holds)]
        if not any(not w.down.holds for w in sound):
            world.add_worker(self._workload.machine())

    def _arm(self) -> None:
        """The next fault comes after so many more runs have started, or after a while."""
        world, rng, turn = self._world, self._rng, self._left

        def strike() -> None:
            if self._left == turn > 0:
                self._left -= 1
                self._strike(rng.choice(self._kinds))
                self._arm()

        world.alarm = strike
        world.alarm_at = world.starts + rng.uniform(0, 2 * self._mean_gap)
        hasty = self.last_fault != -NEVER and rng.random() < 0.3
        world.outside.after(log_uniform(rng, 1e-4, 10) if hasty else rng.uniform(10, 40), strike)

    def _ambush(self, moment: str, worker: Worker) -> None:
        rng = self._rng
        if self._ambushes and rng.random() < self._eagerness:
            self._ambushes -= 1
            fault = rng.choice(_DISK_FAULTS if moment == "spill" else self._ambush_kinds)
            delay = rng.choice((0.0, 1.0, 4.0)) * self._world.latency() * rng.random()
            self.later(delay, self._strike, fault, worker if rng.random() < 0.7 else None)

    def _strike(self, fault: "Fault", victim: Worker | None = None) -> None:
        world = self._world
        self.last_fault = max(self.last_fault, world.now)
        workers = world.living_workers()
        if not workers:
            join(self, world, self._rng, None)
            return
        if victim is None or not victim.alive:
            victim = self._rng.choice(workers)
        world.tally[f"fault: {fault.__name__}"] += 1
        world.narrate(f"fault: {fault.__name__}, near {victim.name}")
        fault(self, world, self._rng, victim)

    def later(self, seconds: float, action: Action, *arguments: object) -> None:
        self.last_fault = max(self.last_fault, self._world.now + seconds)
        self._world.outside.after(seconds, action, *arguments)

    def spell(self) -> float:
        """How long a fault lasts: a moment, most of a lease, about a lease, or longer."""
        lease = self._world.conditions.scheduler.lease
        low, high = self._rng.choice(((1e-4, 0.05), (0.05, 0.8), (0.8, 1.3), (1.3, 2.5)))
        return lease * log_uniform(self._rng, low, high)

    def replace_soon(self) -> None:
        if self._rng.random() < 0.7:
            delay = log_uniform(self._rng, 1e-3, 5)
            self.later(delay, self._world.add_worker, self._workload.machine())

    def add_worker(self) -> None:
        self._world.add_worker(self._workload.machine())


Fault = Callable[[Nemesis, World, Random, Worker], None]


def join(nemesis: Nemesis, world: World, rng: Random, victim: Worker | None) -> None:
    for _ in range(rng.choice((1, 1, 4))):
        nemesis.add_worker()


def kill(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    victim.up.truncate(rng.randint(0, len(victim.up.frames)))
    victim.kill()
    nemesis.replace_soon()


def kill_host(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    for worker in world.living_workers():
        if worker.machine.host == victim.machine.host:
            kill(nemesis, world, rng, worker)


def kill_in_succession(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    """The second death comes while the scheduler is still dealing with the first."""
    kill(nemesis, world, rng, victim)
    if others := world.living_workers():
        nemesis.later(world.turn() * rng.uniform(0, 4), rng.choice(others).kill)


def freeze_for_good(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    victim.freeze()
    nemesis.replace_soon()


def freeze(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    victim.freeze()
    nemesis.later(nemesis.spell(), victim.thaw)


def drain(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    grace = rng.choice((0.0, 0.01, 1.0, 30.0))
    if rng.random() < 0.5 or victim.scheduler is not world.scheduler:
        victim.drain(grace)
    else:
        victim.draining = True
        world.scheduler.post(io.DrainOrdered(victim.id, grace))
    nemesis.replace_soon()


def all_at_once(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    fault = rng.choice((kill, freeze, freeze_for_good, drain, drop_link))
    share = rng.choice((0.5, 1.0))
    for worker in world.living_workers():
        if rng.random() < share:
            fault(nemesis, world, rng, worker)


def drop_link(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    victim.drop_link()
    nemesis.later(nemesis.spell(), victim.restore_link)


def delay_link(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    victim.troubled = True
    for stream in rng.choice(([victim.up], [victim.down], [victim.up, victim.down])):
        stream.lag = rng.uniform(1, 10)
        nemesis.later(seconds := nemesis.spell(), setattr, stream, "lag", 0.0)
        nemesis.later(seconds + stream.lag, int)  # the last late frame is part of the fault


def cut_one_way(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    victim.troubled = True
    stream = rng.choice((victim.up, victim.down))
    stream.hold()
    if stream is victim.down or rng.random() < 0.8:
        nemesis.later(nemesis.spell(), stream.release)


def cut_from_peers(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    others = [*world.workers, *(client.name for client in world.scheduler.clients.values())]
    cuts = [(name, victim.name) for name in others]
    if rng.random() < 0.5:
        cuts += [(victim.name, name) for name in others]
    world.network.cuts += cuts
    if rng.random() < 0.5:  # otherwise it lasts, and the relay has to do
        seconds = nemesis.spell()
        for cut in cuts:
            nemesis.later(seconds, world.network.cuts.remove, cut)


def serve_nobody(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    world.spoil_copies()
    manner = rng.choice(("refusing", "stonewalling"))
    setattr(victim, manner, True)
    nemesis.later(2 * nemesis.spell(), setattr, victim, manner, False)


def corrupt_transfers(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    world.spoil_copies()  # a holder whose answers fail is written off
    world.network.corruption = rng.choice((0.1, 0.5, 0.9))
    nemesis.later(nemesis.spell(), setattr, world.network, "corruption", 0.0)


def kill_executor(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    rng.choice(victim.executors).kill(crash=True)


def damage_spills(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    world.spoil_copies()
    disk = max(world.living_workers(), key=lambda worker: len(worker.store.disk)).store.disk
    share = rng.choice((0.3, 1.0))
    disk.update({name: None for name in disk if rng.random() < share})


def fill_disk(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    world.disk_filled = True
    seconds = nemesis.spell()
    for worker in rng.choice(([victim], world.living_workers())):
        worker.store.full = True
        nemesis.later(seconds, setattr, worker.store, "full", False)


def slow_disk(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    victim.store.slowness = rng.uniform(0.5, 3)
    nemesis.later(nemesis.spell(), setattr, victim.store, "slowness", 0.0)


def stall_scheduler(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    world.scheduler.freeze()
    nemesis.later(rng.choice((nemesis.spell(), 60.0)), world.scheduler.thaw)


def restart_scheduler(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    world.restart_scheduler()
    world.scheduler.freeze()
    nemesis.later(rng.uniform(0, 3), world.scheduler.thaw)


def trouble_client(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    """A client dies, cancels a graph, or has one of its streams held up."""
    clients = [client for client in world.scheduler.clients.values() if client.flights]
    if not clients:
        return
    client, chance = rng.choice(clients), rng.random()
    if chance < 0.25:
        client.leave()
    elif chance < 0.5:
        client.close(rng.choice(list(client.flights.values())).job)
    else:
        stream = rng.choice((client.up, client.down))
        stream.hold()
        nemesis.later(nemesis.spell(), stream.release)


def end_graph(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    """An operator cancels a graph, or its spool fails."""
    if graphs := sorted(world.scheduler.spools):
        ending = rng.choice((io.CancelRequested, io.SpoolFailed))
        world.scheduler.post(ending(rng.choice(graphs)))


def submit_a_cycle(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    plan = Plan(f"cycle{len(world.jobs)}", [[1], [0]], [0.0, 0.0], [8, 8], [0, 0], outputs={1})
    world.add_client("rogue").submit(plan)


_DISK_FAULTS: Final[list[Fault]] = [damage_spills, fill_disk, slow_disk]

_LOSSES: Final[list[Fault]] = [kill, kill, kill, kill_host, drain, delay_link, freeze]
_THEMED: Final[dict[str, tuple[list[Fault], list[str]]]] = {
    "rollback": (_LOSSES, ["cancel", "rerun"]),
    "imports": (_LOSSES, ["announcement", "cancel", "rerun"]),
    "memory": ([*_DISK_FAULTS, kill, drain, serve_nobody], ["spill", "replica"]),
    "once": ([*_LOSSES, kill_executor, drop_link], ["grant", "cancel"]),
    "delivery": ([*_LOSSES, serve_nobody, trouble_client], ["announcement"]),
    "deaths": ([kill_in_succession], ["replica"]),
    "rot": ([damage_spills, damage_spills, serve_nobody], ["fetch", "spill"]),  # but nobody dies
}

FAULTS: Final[dict[Fault, float]] = {
    kill: 8,
    kill_host: 1,
    kill_in_succession: 1,
    freeze_for_good: 1.5,
    freeze: 2,
    drain: 3,
    all_at_once: 1.5,
    join: 2,
    drop_link: 2,
    delay_link: 2,
    cut_one_way: 1.5,
    cut_from_peers: 1.5,
    serve_nobody: 1.5,
    corrupt_transfers: 1,
    kill_executor: 1,
    damage_spills: 0.3,
    fill_disk: 0.3,
    slow_disk: 0.3,
    stall_scheduler: 1,
    restart_scheduler: 0.3,
    trouble_client: 1,
    end_graph: 0.3,
    submit_a_cycle: 0.2,
}
