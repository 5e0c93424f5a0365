"""Seeded clusters, graphs and clients.

Each run turns on a random few of the features, rather than a little of all of them: a run with
everything in it mostly fails its graphs early, and reaches nothing deep.
"""

from functools import partial
from math import exp, log
from random import Random
from typing import Final

from tidegraph.protocol.names import NONE_SIZE
from tidegraph.protocol.scheduler_io import SchedulerSettings
from tidegraph.sim.cluster.client import Client
from tidegraph.sim.cluster.world import World
from tidegraph.sim.generate import datasets, exchanges, shapes
from tidegraph.sim.model.environment import Conditions
from tidegraph.sim.model.nodes import Machine
from tidegraph.sim.model.plans import Job, Plan

_FEATURES: Final = {
    "nones": 0.4,
    "random": 0.4,
    "unstable": 0.25,
    "writes": 0.35,
    "raises": 0.15,
    "crashes": 0.15,
    "timeouts": 0.15,
    "at_most_once": 0.15,
    "greedy": 0.12,
    "persist": 0.3,
    "loop": 0.0,  # each graph is persisted, read by the next, and then retired
    "detach": 0.15,
    "tight": 0.3,
    "uneven": 0.3,
    "far_clients": 0.15,
}
# Combinations that chance alone brings together too seldom. Each has its own faults as well.
THEMES: Final = {
    "rollback": ["random", "writes"],
    "imports": ["persist", "random"],
    "loop": ["persist", "loop"],
    "random loop": ["persist", "loop", "random"],
    "memory": ["tight", "uneven"],
    "once": ["at_most_once", "random"],
    "delivery": ["random", "writes", "far_clients"],
    "deaths": [],
    "storage": ["random"],
    "silence": ["random", "writes"],
    "rot": ["tight"],
    "caps": [],
    "upgrade": [],  # workers have different versions of Python and of a library
    "hogs": ["writes"],  # tasks last so long that slots must be taken back
    "shares": [],
}
_THEMED_SLOTS: Final = {"shares": (1,), "once": (1, 2, 4, 4)}
_SCATTER_CHANCE: Final = 0.05
_USERS: Final = ("ada", "bo", "cy")
_SLOW_SECONDS: Final = 12.0
_MOST_SLOW_TASKS: Final = 40
_EXCHANGE_CHANCE: Final = 0.2
_LACK_CHANCE: Final = 0.08
_RETRY_CHANCE: Final = 0.12
_FOREVER: Final = 1 << 30


def log_uniform(rng: Random, low: float, high: float) -> float:
    return exp(rng.uniform(log(low), log(high)))


class Workload:
    def __init__(self, rng: Random, durable: bool = False) -> None:
        self._rng = rng
        self._durable = durable
        self.theme = rng.choice(list(THEMES)) if rng.random() < 0.5 else ""
        rarity = 3 if self.theme else 1
        self.features = [
            name
            for name, chance in _FEATURES.items()
            if rarity * rng.random() < chance or name in THEMES.get(self.theme, ())
        ]
        scales = (85, 15, 0) if self.theme else (55, 37, 8)
        if self.theme == "deaths":
            scales = (0, 100, 0)
        low, high = rng.choices(((3, 40), (40, 500), (3000, 6000)), scales)[0]
        self._tasks = int(log_uniform(rng, low, high))
        # Its own generator, so that other seeds do not depend on how exchanges are drawn.
        self._exchanging = Random(hash(rng.getstate()[1]))
        if self._exchanging.random() < _EXCHANGE_CHANCE and self._tasks <= 500:
            self.features.append("exchanges")
        paces = (85, 6, 5, 4, 0) if low > 500 else (40, 25, 20, 10, 5)
        self._seconds = rng.choices((2e-5, 1e-3, 0.05, 1.0, 10.0), paces)[0]
        if self.theme in ("storage", "silence", "caps", "upgrade"):  # these take a few ticks
            self._seconds = max(self._seconds, 10 / self._tasks)
        self._seconds = min(self._seconds, 400 / self._tasks)
        if self.theme == "hogs":
            self._tasks, self._seconds = rng.randint(6, 24), 20.0
        self._size = rng.choice((8, 2000, 100_000, 4 << 20))
        self._memory = 16 << 30
        if "tight" in self.features or "greedy" in self.features:
            self._size = max(self._size, 2000)
            self._memory = self._size * rng.choice((12, 30, 100))
        self._workers = rng.choice((1, 2, 2, 3, 3, 4, 5, 8)) + rng.choice((0, self._tasks // 300))
        if self._tasks > 100 and rng.random() < 0.01:
            self._workers = 70  # more than a worker fetches from at once
        scatterable = self._tasks <= 500 and self.theme not in ("shares", "hogs")
        if Random(hash(rng.getstate()[1]) + 1).random() < _SCATTER_CHANCE and scatterable:
            # Only with a machine for each worker, and time to spare, are bad links looked for.
            self.features.append("scattered")
            self._workers = max(self._workers, 6)
            self._seconds = max(self._seconds, min(5.0, 150 / self._tasks))
        self._machines = 0
        lacking = Random(hash(rng.getstate()[1]) + 2)
        if lacking.random() < _LACK_CHANCE and not self.theme:
            self.features.append("mounts")
        self.plans: list[Plan] = []
        self._weights = {user: rng.choice((0.5, 1.0, 1.0, 3.0)) for user in _USERS}
        if self.theme == "shares":
            self._contend()
        else:
            counts = (3, 5, 8) if "loop" in self.features else (1, 1, 2, 3)
            extra = ("persist" in self.features) + (self.theme == "hogs")
            for _ in range(rng.choice(counts) + extra):
                self.plans.append(self._plan())
        retrying = Random(hash(rng.getstate()[1]) + 1538)  # which spares the seeds that tests name
        if retrying.random() < _RETRY_CHANCE and self.theme != "shares":
            self.features.append("retry")
            for plan in self.plans:
                _add_retries(retrying, plan)
        self.tasks = sum(len(plan.inputs) for plan in self.plans)
        self.conditions = self._conditions()

    def _contend(self) -> None:
        """Several graphs that could each keep a small cluster busy for a long time."""
        rng = self._rng
        self.features, self._memory = [], 16 << 30
        self._tasks, self._seconds, self._workers = 200, 0.2, rng.choice((1, 2))
        for number in range(rng.choice((2, 2, 3))):
            shape = shapes.depth_first(shapes.tree(rng, self._tasks))
            pace = self._seconds * rng.choice((0.5, 1.0))
            seconds = [pace * (0.5 + rng.random()) for _ in shape]
            plan = Plan(f"rival{number}", shape, seconds, [8] * len(shape), [0] * len(shape))
            plan.priority = rng.choice((0, 0, 1))
            self.plans.append(plan)

    def machine(self) -> Machine:
        rng = self._rng
        self._machines += 1
        memory = self._memory * (rng.choice((1, 1, 4)) if "uneven" in self.features else 1)
        host = f"host{rng.randint(1, 3)}"
        if "scattered" in self.features:
            host = f"host{self._machines}"
        slots = rng.choice(_THEMED_SLOTS.get(self.theme, (1, 1, 1, 2, 4)))
        offset = rng.uniform(-100, 100)
        return Machine(f"w{self._machines}", host, slots, memory, offset, self._versions())

    def _versions(self) -> tuple[tuple[str, str], ...]:
        if self.theme != "upgrade":
            return ()
        numpy, python = self._rng.choice("12"), self._rng.choice(("3.11",) * 5 + ("3.12",))
        return ("numpy", numpy), ("python", python)

    def _conditions(self) -> Conditions:
        rng = self._rng
        # A sweep gets through 64 tasks for each unit of a slice, so only tiny slices divide one.
        slices = 500 if self.theme == "deaths" else 20
        settings = SchedulerSettings(
            lease=rng.choice((15.0, 15.0, 6.0)),
            memory_budget=rng.choice((12 << 30, 500_000, 1_000_000)),
            slice_size=max(rng.choice((1, 2, 5, 30, 4000, 4000)), self._tasks // slices),
            bulk=rng.choice((1, 3, 8, 64, 64)),
            wide=rng.choice((2, 4, 16, 512, 512)),
            storage=(storage := rng.random() < 0.2 or self.theme == "storage"),
            checkpoint_seconds=rng.choice((0.0, 0.5, 0.5, 4 * self._seconds, 1e-3)),
            durable=self._durable,
            shelves=storage or self._durable,
            refuge=(0, 10 * self._size, 4 << 30)[self._tasks % 3],  # not drawn, so seeds stay
            breadth=(1, 2, 100, 1)[self._tasks % 4],  # likewise
            large_frontier=1 if self._durable and self.theme != "shares" else 30_000,
            relay_rate=1e-6,  # or tasks would be too slow ever to be worth making again
        )
        return Conditions(
            settings,
            latency=log_uniform(rng, 5e-5, 5e-3),
            turn=log_uniform(rng, 1e-5, 2e-3),
            jitter=rng.choice((0.5, 4.0)),
            audit_stride=1 if self.tasks <= 60 else self.tasks // 10,
            forgery_rate=min(0.03, 2 / self.tasks),
            snapshot_rate=min(0.003, 0.2 / self.tasks),
            echo_rate=min(0.2, 40 / self.tasks),
            contended=self.theme == "shares",
            slot_cap=rng.choice((0, 1, 2, 3)) if self.theme == "caps" else 0,
            memory_cap=self._size * rng.choice((0, 1, 4, 30)) if self.theme == "caps" else 0,
        )

    def _plan(self) -> Plan:
        rng, features = self._rng, self.features
        count = max(1, int(self._tasks * rng.choice((1, 1, rng.random()))))
        make = rng.choice(shapes.SHAPES)
        if "exchanges" in features and self._exchanging.random() < 0.8:
            make = exchanges.exchanges
        shape = make(rng, count)
        if rng.random() < 0.75:
            shape = shapes.depth_first(shape)
        tasks = range(len(shape))
        groups = [min(len(inputs), 3) for inputs in shape]
        pace = [self._seconds * log_uniform(rng, 0.2, 3) for _ in range(4)]
        bulk = [rng.choice((8, self._size, self._size, self._size // 4)) for _ in range(4)]
        plan = Plan(
            f"{make.__name__}{len(self.plans)}",
            shape,
            [pace[group] * (0.5 + rng.random()) for group in groups],
            [bulk[group] for group in groups],
            groups,
            outputs=self._some(tasks) if rng.random() < 0.4 else set(),
            priority=rng.choice((0, 0, 1)),
        )
        for task in self._some(tasks, 3):
            plan.seconds[task] = min(rng.choice((3, 30, 300)) * plan.seconds[task], 90.0)
            plan.sizes[task] = rng.choice((8, 4096, 4097, 2 * self._size))
        if rng.random() < 0.9:
            self._shrink_wide_inputs(plan)
        self._add_quirks(plan, tasks)
        looping = "loop" in features
        sources = [other for other in self.plans if other.persist]
        if sources and rng.random() < 0.9:
            self._add_imports(plan, sources[-rng.choice((1, 1, 2)) :] if looping else sources)
        if "exchanges" in features:
            exchanges.add_barriers(self._exchanging, plan, self._memory)
        chance = 0.8 if looping else 0.3
        plan.persist = "persist" in features and (not self.plans or rng.random() < chance)
        if "detach" in features and not plan.persist and not plan.imports:
            plan.keep_seconds = rng.choice((0.5, 5.0, 20.0))
        return plan

    def _some(self, tasks: range | list[int], most: int = _FOREVER) -> set[int]:
        count = self._rng.choice((1, 1, 2, 3, len(tasks) // 8, len(tasks) // 2))
        return set(self._rng.sample(tasks, min(count, most, len(tasks))))

    def _shrink_wide_inputs(self, plan: Plan) -> None:
        """Most graphs should fit, or a tight cluster would do nothing but refuse them."""
        for inputs in plan.inputs:
            if len(inputs) > 3:
                for x in inputs:
                    plan.sizes[x] = min(plan.sizes[x], max(1, self._memory // 2 // len(inputs)))

    def _add_quirks(self, plan: Plan, tasks: range) -> None:
        rng, features = self._rng, self.features
        if "random" in features:
            plan.random = self._some(tasks[: rng.choice((3, len(tasks)))], 50)
        if self.theme == "rollback" and rng.random() < 0.5:  # so that a rollback finds them running
            readers = [task for task in tasks if not plan.random.isdisjoint(plan.inputs[task])]
            for task in readers[:20]:
                plan.seconds[task] = rng.uniform(0.1, 3.0)
        if "unstable" in features:
            plan.unstable = self._some(tasks, 50)
        if "writes" in features:
            plan.writes = self._some(tasks) | self._some(sorted(plan.outputs))
            if self.theme == "hogs" and rng.random() < 0.5:  # so that they follow long runs
                plan.writes = {task for task in tasks if plan.inputs[task]}
            for task in sorted(plan.writes):
                if rng.random() < 0.7:
                    plan.sizes[task] = NONE_SIZE
        if "nones" in features:
            for task in self._some(tasks):
                plan.sizes[task] = NONE_SIZE
        if "at_most_once" in features:
            plan.at_most_once = self._some(tasks, 20)
            if self.theme == "once" and rng.random() < 0.5:  # so that several run side by side
                plan.at_most_once = set(tasks[:40])
        elif self.theme == "loop" and rng.random() < 0.2:
            plan.at_most_once = self._some(sorted(plan.outputs), 1)
        if "raises" in features:
            plan.retries = rng.choice((0, 2, 2, 3))
            plan.raises = {task: rng.choice((1, 1, 2, 3)) for task in sorted(self._some(tasks, 5))}
            plan.task_retries = dict.fromkeys(sorted(self._some(sorted(plan.raises))), 3)
        if "crashes" in features:
            times = (1, 1, 1, 2, 2, _FOREVER)
            plan.crashes = {task: rng.choice(times) for task in sorted(self._some(tasks, 4))}
        plan.speculate, plan.versions = rng.random() < 0.8, dict(self._versions())
        plan.harmless = Random(hash(rng.getstate()[1])).random() < 0.6
        if "timeouts" in features:
            plan.retries = max(plan.retries, rng.choice((0, 2)))
            plan.timeouts = {task: plan.seconds[task] + 0.5 for task in sorted(self._some(tasks))}
            slow = sorted(self._some(sorted(plan.timeouts), 3)) if plan.timeouts else []
            plan.overruns = {task: rng.choice((1, 1, 2, _FOREVER)) for task in slow}
        if "greedy" in features:
            for task in sorted(self._some(tasks, 8)):
                plan.leaks[task] = int(self._memory * rng.uniform(0.05, 0.4))
            for task in sorted(self._some(tasks, 2)):
                plan.appetite[task] = int(self._memory * rng.uniform(0.2, 1.2))
                plan.seconds[task] = max(plan.seconds[task], rng.choice((0.3, 8.0)))

    def _add_imports(self, plan: Plan, sources: list[Plan]) -> None:
        rng = self._rng
        roots = [task for task, inputs in enumerate(plan.inputs) if not inputs]
        for task in roots if rng.random() < 0.5 else sorted(self._some(roots)):
            source = rng.choice(sources)
            output = rng.choice(sorted(source.outputs))
            plan.imports[task] = source, output
            plan.sizes[task] = source.sizes[output]
        for quirk in (plan.random, plan.unstable, plan.writes, plan.at_most_once):
            quirk.difference_update(plan.imports)

    def start(self, world: World) -> float:
        """Add the workers and schedule the clients. Returns when the last of them will act."""
        rng = self._rng
        for _ in range(self._workers):
            world.add_worker(self.machine())
        if self.theme == "storage":  # so that packs are overtaken by rollbacks
            world.scheduler.storage.write_delay = rng.choice((0.0, 0.3, 2.0))
        span = self._seconds * self._tasks / self._workers + 20 * self.conditions.latency
        self._owner = shared = self._add_client(world, "ada")  # of persisted graphs, and importers
        time = last = 0.0
        for plan in self.plans:
            upload = rng.choice((0.0, 0.0, min(2.0, span * rng.random())))
            world.outside.after(time, self._submit, world, shared, plan, upload)
            if plan.keep_seconds:
                leave = time + upload + span * rng.random()
                attach = leave + rng.choice((0.0, span, 3.0)) * rng.random()
                world.outside.after(leave, self._detach, world, plan)
                world.outside.after(attach, self._attach, world, plan)
                last = max(last, attach)
            last = max(last, time + upload)
            time += rng.choice((0.0, 0.3, 1.5)) * span * rng.random()
        sharing = Random(hash(rng.getstate()[1]))
        for plan in self.plans:
            if plan.persist and sharing.random() < 0.3:
                shared.sequels[plan] = partial(datasets.publish, world, sharing, shared, plan, time)
            if plan.persist and rng.random() < 0.3:
                last = max(last, time)
                world.outside.after(time, self._free, world, shared, plan)
        return last

    def _add_client(self, world: World, user: str) -> Client:
        return world.add_client(user, self._weights[user])

    def submit_small_graph(self, world: World) -> None:
        self._submit_extra(world, self._rng.randint(1, 8), self._seconds, self._seconds)

    def submit_slow_graph(self, world: World) -> None:
        """A few uneven tasks for each slot, so long that a slot which is passed over will show."""
        slots = sum([worker.machine.slots for worker in world.living_workers()])
        tasks = min(_MOST_SLOW_TASKS, self._rng.randint(slots + 1, 2 * slots + 2))
        self._submit_extra(world, tasks, 0.1, _SLOW_SECONDS)

    def cancel_slow_writers(self, world: World) -> None:
        """Faults seldom cancel a long run that has acted. Another client's graph comes after."""
        rng, slots = self._rng, sum([worker.machine.slots for worker in world.living_workers()])
        for name in "stopped", "beside":
            count = min(_MOST_SLOW_TASKS, rng.randint(slots, 2 * slots))
            seconds = [rng.choice((0.1, _SLOW_SECONDS * rng.random())) for _ in range(count)]
            plan = Plan(name, [[]] * count, seconds, [8] * count, [0] * count, harmless=False)
            job = (client := self._add_client(world, "ada")).submit(plan)
            if name == "stopped":
                world.run_for(_SLOW_SECONDS * rng.random() / 2)
                client.close(job)

    def _submit_extra(self, world: World, tasks: int, shortest: float, longest: float) -> None:
        rng, client = self._rng, self._owner
        shape = rng.choice(shapes.SHAPES)(rng, tasks)
        seconds = [rng.choice((shortest, longest * rng.uniform(0.3, 1.0))) for _ in shape]
        sizes = [rng.choice((8, min(self._size, self._memory // 64)))] * len(shape)
        plan = Plan(f"extra{len(world.jobs)}", shape, seconds, sizes, [0] * len(shape))
        if not client.alive or client.scheduler is not world.scheduler:
            client = self._add_client(world, "ada")
        elif sources := client.persisted():
            self._add_imports(plan, sources)
        client.submit(plan)

    def _submit(self, world: World, client: Client, plan: Plan, upload_seconds: float) -> None:
        rng = self._rng
        if not (plan.persist or plan.imports) and (plan.keep_seconds or rng.random() < 0.5):
            client = self._add_client(world, rng.choice(_USERS))
        if "far_clients" in self.features:
            client.up.lag = log_uniform(rng, 0.01, 3.0)
        if client.alive:
            pieces = rng.choice((1, 1, 2, 5))
            client.submit(plan, pieces, upload_seconds, tentative=pieces == 2)
        to_come = [
            s for other in self.plans if other.name not in world.jobs for s in other.sources()
        ]
        for source in plan.sources() if client.alive and "loop" in self.features else ():
            if source not in to_come:
                delay = rng.choice((0.0, self._seconds * self._tasks * rng.random()))
                client.after(delay, client.retire, world.jobs[source.name])

    def _free(self, world: World, client: Client, plan: Plan) -> None:
        if plan.name in world.jobs:
            client.close(world.jobs[plan.name])

    def _detach(self, world: World, plan: Plan) -> None:
        if client := _submitter(world, world.jobs[plan.name]):
            client.leave()

    def _attach(self, world: World, plan: Plan) -> None:
        job = world.jobs[plan.name]
        if (client := _submitter(world, job)) and job.outcome == "abandoned":
            self._add_client(world, client.user).attach(job)


def _add_retries(rng: Random, plan: Plan) -> None:
    plan.retry_seconds = plan.keep_seconds or rng.choice((4.0, 30.0, 30.0))
    plan.keep_going = rng.random() < 0.5
    plan.retry_pauses = tuple(rng.choice((0.0, 0.0, 0.5, 5.0)) for _ in range(rng.choice((1, 6))))
    runs = [x for x in range(len(plan.inputs)) if x not in plan.exchanges]
    for task in rng.sample(runs, min(len(runs), rng.randint(1, 3))):
        plan.raises[task] = plan.task_retries.get(task, plan.retries) + rng.choice((1, 1, 2))


def _submitter(world: World, job: Job) -> Client | None:
    """None if the job belongs to an earlier epoch."""
    return next((c for c in world.clients if job in c.submitted), None)
