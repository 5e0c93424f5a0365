"""The fault phase: a seeded series of mishaps, timed by the progress of the work.

Most faults heal by the end of the phase. Killed, frozen and cut-off workers may stay so.
"""

from collections.abc import Callable
from functools import partial
from random import Random
from typing import Final, get_args

from tidegraph.protocol import control
from tidegraph.protocol import scheduler_io as io
from tidegraph.sim.cluster.worker import Worker
from tidegraph.sim.cluster.world import World
from tidegraph.sim.generate.workload import Workload, log_uniform
from tidegraph.sim.model.plans import Plan
from tidegraph.sim.model.timeline import NEVER, Action

_TIMED: Final = (
    control.Flow,
    control.Ping,
    control.Pong,
    control.Inventory,
    control.PeersSilent,
    control.TryLink,
)
_MOMENTS: Final = [
    "announcement",
    "fetch",
    "load",
    "relay",
    "replica",
    "rerun",
    "spill",
    "spill",
    # The sending of any message, in either direction, but for those that time alone brings.
    *[
        kind.__name__
        for kind in get_args(control.SchedulerMessage | control.WorkerMessage)
        if kind not in _TIMED
    ],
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
        moments = rng.sample(_MOMENTS, rng.randint(1, 8))
        if workload.theme:
            kinds, moments = _THEMED[workload.theme]
            self._kinds = [*rng.choices(kinds, k=3), self._kinds[0]]
            self._ambushes += 1
        if workload.theme in ("rot", "shares"):
            self._kinds.pop()
        if "scattered" in workload.features:
            self._kinds += [cut_from_peers] * len(self._kinds)
            self._left += 2
        if "mounts" in workload.features:
            self._kinds += [lose_mount] * len(self._kinds)
            self._left += 2
        if world.conditions.scheduler.durable:
            self._kinds += rng.choices((crash_scheduler, cut_schedulers_power), (1, 2), k=3)
            self._left += 1
        self._ambush_kinds = self._kinds + [kill, kill_with_proof] * (workload.theme != "rot")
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
            fault = rng.choice(_DISK_FAULTS if moment in ("spill", "load") else self._ambush_kinds)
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

    def add_graph(self) -> None:
        self._workload.submit_small_graph(self._world)


Fault = Callable[[Nemesis, World, Random, Worker], None]


def join(nemesis: Nemesis, world: World, rng: Random, victim: Worker | None) -> None:
    for _ in range(rng.choice((1, 1, 4))):
        nemesis.add_worker()


def kill(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    victim.up.truncate(rng.randint(0, len(victim.up.frames)))
    victim.kill()
    nemesis.replace_soon()


def kill_with_proof(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    """The scheduler learns of the death in the same step as it reads the last reports."""
    victim.kill()
    if victim.scheduler is world.scheduler and not world.scheduler.frozen:
        victim.up.deliver(len(victim.up.frames))
        world.scheduler.post(io.WorkerExited(victim.id))
    nemesis.replace_soon()


def garble_and_die(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    """A worker's last report is about a run that it really has, but is impossible."""
    if victim.assigns:
        assign = victim.assigns[-1]
        graph, task, name = assign.graph, assign.tasks[0], assign.first
        reports: list[control.WorkerMessage] = [
            control.Finished(graph, [task], [name], [-8], [1], [1]),
            control.Finished(graph, [task], [name], [1 << 62], [1], [1]),
            control.Finished(graph, [task], [name], [8], [1], [-1]),
            control.Finished(graph, [task], [name], [], [1], [1]),
            control.Finished(graph, [task] * 2, [name] * 2, [8, 8], [1, 1], [1, 1]),
            control.Finished(graph, [task, 1 << 30], [name] * 2, [8, 8], [1, 1], [1, 1]),
            control.Returned(graph, [task] * 2, [name] * 2),
            control.Returned(graph, [task, -1], [name] * 2),
            control.Dropped(graph, [task], []),
        ]
        victim.nonsense = rng.choice(reports)
        victim.up.send([victim.nonsense])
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
    for executor in victim.executors:  # a shutdown may kill them first
        if (
            (run := executor.running())
            and run[1] in run[0].plan.at_most_once
            and rng.random() < 0.5
        ):
            nemesis.later(grace / 100, partial(executor.kill, crash=True))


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
    others = [*world.workers, *(client.name for client in world.clients)]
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


def lose_mount(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    victim.unseen = rng.choice((control.Unseen.BY_A_READER, control.Unseen.ONLY_HERE))
    nemesis.later(nemesis.spell(), setattr, victim, "unseen", 0)


def damage_spills(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    world.spoil_copies()
    if not victim.store.disk:
        victim = max(world.living_workers(), key=lambda worker: len(worker.store.disk))
    share = rng.choice((0.3, 1.0))
    names = [name for name in victim.store.disk if rng.random() < share]
    victim.store.damage(names, noticed=rng.random() < 0.5)


def fill_disk(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    world.disk_filled = True
    seconds = nemesis.spell()
    for worker in rng.choice(([victim], world.living_workers())):
        worker.store.full = True
        nemesis.later(seconds, setattr, worker.store, "full", False)


def slow_disk(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    victim.store.slowness = rng.uniform(0.5, 3)
    nemesis.later(nemesis.spell(), setattr, victim.store, "slowness", 0.0)


def trouble_storage(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    """Shared storage loses packs or parts of them, or for a while it fails or is slow."""
    storage, chance = world.scheduler.storage, rng.random()
    if chance < 0.5:
        for job in world.jobs.values():
            job.shelf, job.shelf_spoilt = {}, job.shelf_spoilt or bool(job.shelf)
        for packs in storage.graphs.values():
            for pack, values in list(packs.items()):
                packs[pack] = {name: x for name, x in values.items() if rng.random() < 0.5}
                if rng.random() < 0.3:
                    del packs[pack]
    elif chance < 0.75:
        storage.failing = True
        nemesis.later(nemesis.spell(), setattr, storage, "failing", False)
    else:
        storage.slowness = rng.uniform(0.5, 3)
        nemesis.later(nemesis.spell(), setattr, storage, "slowness", 0.0)


def stall_scheduler(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    world.scheduler.freeze()
    nemesis.later(rng.choice((nemesis.spell(), 60.0)), world.scheduler.thaw)


def pause_scheduler(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    """For a few round trips, so that what would have come in several steps comes in one."""
    world.scheduler.freeze()
    nemesis.later(world.latency() * log_uniform(rng, 1, 100), world.scheduler.thaw)


def restart_scheduler(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    if world.conditions.scheduler.durable:
        crash_scheduler(nemesis, world, rng, victim)
        return
    world.restart_scheduler()
    world.scheduler.freeze()
    nemesis.later(rng.uniform(0, 3), world.scheduler.thaw)


def crash_scheduler(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    """It comes back with its state. Workers may die meanwhile, and it may soon crash again."""
    world.scheduler.restart()
    outage = rng.choice((world.latency(), nemesis.spell()))
    nemesis.later(outage, world.scheduler.thaw)
    nemesis.later(outage + world.conditions.scheduler.lease / 4, int)  # all have redialled by then
    if rng.random() < 0.2:
        nemesis.later(outage * rng.random(), victim.kill)
        nemesis.replace_soon()
    if rng.random() < 0.2:
        again = rng.choice((crash_scheduler, cut_schedulers_power))
        nemesis.later(outage + log_uniform(rng, 1e-4, 3), again, nemesis, world, rng, victim)


def cut_schedulers_power(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    """The steps that it has not had to sync are lost, although they were acted on."""
    world.scheduler.stop_syncing()
    nemesis.later(log_uniform(rng, 1e-4, 10), crash_scheduler, nemesis, world, rng, victim)


def trouble_client(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    """A client dies, cancels a graph, or has one of its streams held up."""
    clients = [client for client in world.clients if client.subscriptions]
    if not clients:
        return
    client, chance = rng.choice(clients), rng.random()
    if chance < 0.25:
        client.leave()
    elif chance < 0.5:
        client.close(rng.choice(list(client.subscriptions.values())).job)
    else:
        stream = rng.choice((client.up, client.down))
        stream.hold()
        nemesis.later(nemesis.spell(), stream.release)


def submit_more(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    """A new graph arrives amid the trouble, and reads whatever has been persisted."""
    nemesis.add_graph()


def end_graph(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    """An operator cancels a graph, perhaps by force, or its spool fails."""
    if graphs := sorted(world.scheduler.spools):
        ending = rng.choice((io.CancelRequested, io.SpoolFailed))
        world.scheduler.post(ending(graph := rng.choice(graphs)))
        if ending is io.CancelRequested and graph % 2:
            world.scheduler.post(io.KillRequested(graph))


def submit_nonsense(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    """A chain with one flaw: an input that is no earlier task, or is there twice, or a dead end."""
    count = rng.choice((3, 8, 200))
    shape = [[task - 1] if task else [] for task in range(count)]
    task = rng.randrange(1, count - 1)
    flaw = rng.choice(([task + 1], [task], [task - 1], [-1], [count], []))
    shape[task] = shape[task] + flaw if flaw else []
    name = f"nonsense{len(world.jobs)}"
    plan = Plan(name, shape, [0.0] * count, [8] * count, [0] * count, malformed=True)
    plan.outputs = {count - 1}
    world.add_client("rogue").submit(plan, pieces=rng.choice((1, 3)))


def trespass(nemesis: Nemesis, world: World, rng: Random, victim: Worker) -> None:
    """Import from another user's persisted graph, or from one's own that is not persisted."""
    clients = world.clients
    if graphs := [(c, f.job.plan) for c in clients for f in c.subscriptions.values()]:
        owner, source = rng.choice(graphs)
        output = min(source.outputs)
        plan = Plan(f"trespass{len(world.jobs)}", [[]], [0.0], [source.sizes[output]], [0])
        plan.imports, plan.trespassing = {0: (source, output)}, True
        user = ("rogue", 1.0) if source.persist else (owner.user, owner.weight)
        world.add_client(*user).submit(plan)


_DISK_FAULTS: Final[list[Fault]] = [damage_spills, fill_disk, slow_disk]

_LOSSES: Final[list[Fault]] = [kill, kill, kill_with_proof, kill_host, drain, delay_link, freeze]
_THEMED: Final[dict[str, tuple[list[Fault], list[str]]]] = {
    "rollback": (_LOSSES, ["Cancel", "rerun"]),
    "imports": ([*_LOSSES, submit_more, submit_more], ["announcement", "Cancel", "rerun"]),
    "loop": (_LOSSES, ["announcement", "Cancel", "rerun"]),
    "random loop": (_LOSSES, ["announcement", "Cancel", "rerun"]),
    "memory": ([*_DISK_FAULTS, kill, drain, serve_nobody], ["spill", "load", "replica"]),
    "once": ([*_LOSSES, kill_executor, drop_link], ["MayStart", "Grant", "Cancel"]),
    "delivery": ([*_LOSSES, serve_nobody, trouble_client], ["announcement"]),
    "deaths": ([kill_in_succession], ["replica"]),
    "rot": ([damage_spills, damage_spills, serve_nobody], ["fetch", "spill", "load"]),  # none dies
    "storage": (
        [*_LOSSES, all_at_once, all_at_once, trouble_storage],
        ["save", "restore", "Cancel"],
    ),
    "silence": ([freeze, freeze, drop_link, cut_one_way, kill], ["Cancel", "rerun"]),
    "caps": ([*_LOSSES, join, submit_more], ["Cancel"]),
    "upgrade": ([kill, drain, drain, join, join, freeze, submit_more], ["replica"]),
    "hogs": ([submit_more, pause_scheduler, delay_link, kill], ["Preempt"]),
    "shares": ([kill, drain, join, pause_scheduler], []),
}

FAULTS: Final[dict[Fault, float]] = {
    kill: 6,
    garble_and_die: 1,
    kill_with_proof: 1,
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
    trouble_storage: 0.5,
    stall_scheduler: 1,
    pause_scheduler: 1.5,
    restart_scheduler: 0.3,
    trouble_client: 1,
    submit_more: 1,
    end_graph: 0.3,
    submit_nonsense: 0.6,
    trespass: 0.6,
}
