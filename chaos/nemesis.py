"""The faults. Each is a coroutine that does harm, waits, undoes it, and records both times.

The seed fixes their kinds, order and lengths. Which worker is free to be hit depends on timing.
"""

import asyncio
import contextlib
import glob
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from functools import partial
from pathlib import Path
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from typing import Any

from chaos import power, processes
from chaos.cluster import LEASE, Cluster, Member
from chaos.history import Exited, Fault
from chaos.outages import Outages
from chaos.processes import Process

_SHORT = (0.5, LEASE / 2)  # seconds for which a worker may be away and lose nothing
_LONG = (LEASE + 2, LEASE + 8)
_RESPITE = 4.0  # between two faults of one process, so that two short ones are not one long one
_DRAIN_SECONDS = 30 + 10  # the default grace, and time to exit

Injection = Coroutine[Any, Any, None]


class Nemesis:
    def __init__(self, cluster: Cluster, seed: int, restart_share: float, outages: bool) -> None:
        """At least ``restart_share`` of the faults are to end the scheduler."""
        self.count = self.restarts = 0
        self._restart_share = restart_share
        self._cluster = cluster
        self._rng = Random(seed)
        self._deck: list[str] = []
        self._dealt = 0
        self._active: set[asyncio.Task[None]] = set()
        self._chores: set[asyncio.Task[None]] = set()
        self._frozen: list[Member] = []
        self._scheduler_troubled = False
        # How many cards each kind has in the deck, and what injects it.
        self._kinds: dict[str, tuple[int, Callable[[str, Random], Injection]]] = {
            "kill": (10, partial(self._kill, 0)),
            "kill_wave": (2, partial(self._kill, 0.25)),
            "kill_all": (1, partial(self._kill, 1)),
            "drain": (4, partial(self._drain, 0)),
            "drain_wave": (2, partial(self._drain, 0.25)),
            "freeze_short": (5, partial(self._freeze, 0, _SHORT)),
            "freeze_long": (2, partial(self._freeze, 0, _LONG)),
            "freeze_worker_only": (1, partial(self._freeze, 0, _LONG)),
            "freeze_all": (1, partial(self._freeze, 1, _SHORT)),
            "freeze_for_good": (2, self._freeze_for_good),
            "executor_kill": (6, self._kill_executor),
            "link_reset": (5, partial(self._disturb, _SHORT)),
            "link_stall": (3, partial(self._disturb, _SHORT)),
            "link_delay": (5, partial(self._disturb, (4, 14))),
            "late_replies": (3, self._kill_behind_delays),
            "partition": (2, partial(self._disturb, _LONG)),
            "peers_stall": (2, partial(self._disturb, (2, 25))),
            "peers_reset": (2, partial(self._disturb, (0.1, 10))),
            "peers_corrupt": (3, partial(self._disturb, (1, 6))),
            "client_link": (3, partial(self._disturb, _SHORT)),
            "client_kill": (2, self._kill_client),
            "scheduler_freeze": (1, self._freeze_scheduler),
            "scheduler_kill": (1, self._kill_scheduler),
        }
        self._outages = Outages(
            cluster,
            lambda kind: self._recording(kind, []),
            lambda rng: self._kill(rng.choice([0, 0.25, 0.5]), "kill_wave", rng),
        )
        if outages:
            self._kinds["scheduler_kill"] = 1, self._cause_outage
        if cluster.storage:
            self._kinds["pack_damage"] = 6, self._damage_packs

    async def storm(self, seconds: float, gap: float) -> None:
        """Inject a fault about every ``gap`` seconds, and return when all have been undone."""
        while self._frozen:  # not before now, since a kill could rescue a cluster that is stuck
            await asyncio.to_thread(self._frozen.pop().process.destroy)  # the proxies run here too
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            self._inject(self._deal())
            await asyncio.sleep(gap * self._rng.uniform(0, 2))
        await asyncio.gather(*self._active)

    async def last_blow(self) -> None:
        """End on something that must be recovered from, rather than on something being undone."""
        self._inject(self._rng.choice(["kill", "kill_wave", "kill_all", "freeze_for_good"]))
        await asyncio.gather(*self._active)

    def _deal(self) -> str:
        """The first deck has one card of each kind, so that even a short run sees them all."""
        if self.restarts + 1 <= self._restart_share * (self.count + 1):
            return "scheduler_kill"
        if not self._deck:
            for kind, (cards, _) in self._kinds.items():
                self._deck += [kind] * (cards if self._dealt else 1)
            self._rng.shuffle(self._deck)
        self._dealt += 1
        return self._deck.pop()

    def _inject(self, kind: str) -> None:
        self.restarts += kind == "scheduler_kill"
        injection = self._kinds[kind][1](kind, Random(self._rng.random()))
        self._active = {task for task in self._active if not task.done() or task.exception()}
        self._active.add(asyncio.create_task(injection))

    async def _choose(self, members: list[Member], share: float, rng: Random) -> list[Member]:
        """Claim that share of the members, and at least one."""
        while not (free := [member for member in members if not member.troubled]):
            await asyncio.sleep(0.1)
        chosen = rng.sample(free, min(len(free), max(1, round(share * len(members)))))
        for member in chosen:
            member.troubled = True
        return chosen

    @contextlib.contextmanager
    def _recording(self, kind: str, victims: list[Member], fatal: bool = False) -> Iterator[None]:
        fault = Fault(time.time(), 0.0, kind, fatal=fatal)
        fault.workers = [victim.process.pid for victim in victims if victim.peers]
        fault.client = "".join(victim.process.name for victim in victims if not victim.peers)
        self.count += 1
        try:
            yield
        finally:
            fault.until = time.time()
            self._cluster.record(fault)
            for victim in victims:
                if not victim.process.doomed:
                    loop = asyncio.get_running_loop()
                    loop.call_later(_RESPITE, setattr, victim, "troubled", False)

    async def _replace(self, victim: Member, rng: Random) -> None:
        assert victim.peers is not None
        await self._cluster.ended(victim)
        await asyncio.sleep(rng.choice([0, 0, 2]) * rng.random())
        await self._cluster.add_worker(victim.peers.port if rng.random() < 0.5 else 0)

    async def _kill(self, share: float, kind: str, rng: Random) -> None:
        workers = self._cluster.workers
        victims = await self._choose(workers, share, rng)
        if share == 1:  # those that other faults have too, unless they are leaving anyway
            victims = [worker for worker in workers if not worker.process.doomed]
        executors = await asyncio.to_thread(
            lambda: [child for victim in victims for child in victim.process.children()]
        )
        if not (victims := [victim for victim in victims if not victim.process.doomed]):
            return  # another fault got there first
        with self._recording(kind, victims, fatal=True):
            for victim in victims:
                victim.troubled = victim.process.doomed = True
                victim.process.signal(SIGKILL)
        chore = asyncio.create_task(self._expect_gone(executors))
        self._chores.add(chore)
        chore.add_done_callback(self._chores.discard)
        await asyncio.gather(*(self._replace(victim, rng) for victim in victims))

    async def _expect_gone(self, executors: list[Any]) -> None:
        await asyncio.sleep(_LONG[1] + 5)  # a frozen one has been resumed by then
        for orphan in filter(processes.is_running, executors):
            self._cluster.record(Exited(time.time(), f"pid {orphan.pid}", "outlived its worker"))
            processes.send(SIGKILL, [orphan])

    async def _drain(self, share: float, kind: str, rng: Random) -> None:
        victims = await self._choose(self._cluster.workers, share, rng)
        with self._recording(kind, victims, fatal=True):
            for victim in victims:
                victim.process.doomed = True
                victim.process.signal(SIGTERM)
            endings = [asyncio.create_task(self._cluster.ended(victim)) for victim in victims]
            await asyncio.wait(endings, timeout=_DRAIN_SECONDS)
            for process in (victim.process for victim in victims if victim.process.alive):
                self._cluster.record(Exited(time.time(), process.name, "outstayed its grace"))
                process.destroy()
        await asyncio.gather(*(self._replace(victim, rng) for victim in victims))

    async def _freeze(
        self, share: float, lasts: tuple[float, float], kind: str, rng: Random
    ) -> None:
        victims = await self._choose(self._cluster.workers, share, rng)
        whole = kind != "freeze_worker_only"
        with self._recording(kind, victims, fatal=lasts is _LONG):
            for victim in victims:
                victim.process.signal(SIGSTOP)
            executors = await asyncio.to_thread(
                lambda: [
                    child for victim in victims if whole for child in victim.process.children()
                ]
            )
            processes.send(SIGSTOP, executors)
            try:
                await asyncio.sleep(rng.uniform(*lasts))
            finally:
                processes.send(SIGCONT, executors)
                for victim in victims:
                    victim.process.signal(SIGCONT)

    async def _freeze_for_good(self, kind: str, rng: Random) -> None:
        (victim,) = await self._choose(self._cluster.workers, 0, rng)
        with self._recording(kind, [victim], fatal=True):
            victim.process.doomed = True
            victim.process.signal(SIGSTOP, victim.process.children())
        self._cluster.workers.remove(victim)
        self._frozen.append(victim)
        await self._cluster.add_worker()

    async def _kill_executor(self, kind: str, rng: Random) -> None:
        (victim,) = await self._choose(self._cluster.workers, 0, rng)
        executors = await asyncio.to_thread(victim.process.children)
        if not executors:  # it has only just been started
            victim.troubled = False
            return
        with self._recording(kind, [victim]):
            processes.send(SIGKILL, [rng.choice(executors)])

    async def _disturb(self, lasts: tuple[float, float], kind: str, rng: Random) -> None:
        members = self._cluster.clients if kind == "client_link" else self._cluster.workers
        (victim,) = await self._choose(members, 0, rng)
        link = victim.peers if kind.startswith("peers") else victim.control
        assert link is not None
        ways = rng.choice([[link.out], [link.back], [link.out, link.back]])
        effect = rng.choice(["reset", "stall"]) if kind == "client_link" else kind.split("_")[-1]
        delay = rng.uniform(1, 10) if effect == "delay" else 0.0
        fatal = kind == "partition" or delay * len(ways) > _SHORT[1]
        with self._recording(kind, [victim], fatal):
            for way in ways:
                way.delay, way.stalled = delay, effect in ("stall", "partition")
            link.back.corrupting = effect == "corrupt"
            if effect == "reset":
                link.resetting = True
                link.reset()
            await asyncio.sleep(rng.uniform(*lasts))
            link.heal()

    async def _kill_behind_delays(self, kind: str, rng: Random) -> None:
        """Lose values while their readers' reports are on the way, so that those arrive stale."""
        victims = await self._choose(self._cluster.workers, 0.3, rng)
        links = [victim.control for victim in victims if victim.control]
        with self._recording(kind, victims):
            for link in links:
                link.out.delay = rng.uniform(1, 5)
            await asyncio.sleep(rng.random())
            await self._kill(0.15, "kill_wave", rng)
            await asyncio.sleep(4)
            for link in links:
                link.heal()

    async def _damage_packs(self, kind: str, rng: Random) -> None:
        """Spoil half of the checkpoints, and kill half of the workers so that they are read."""
        assert self._cluster.storage is not None
        # ``Path.glob`` would raise if a folder were removed meanwhile.
        packs = list(map(Path, glob.glob(f"{self._cluster.storage}/*/*/*.pack")))
        with self._recording(kind, []):
            for pack in rng.sample(packs, len(packs) // 2):
                with contextlib.suppress(FileNotFoundError), pack.open("r+b") as file:
                    data, other = file.read(), rng.choice(packs).read_bytes()
                    flipped = bytearray(data)
                    flipped[::997] = bytes(byte ^ 1 for byte in data[::997])
                    file.seek(0)
                    file.write(rng.choice([bytes(flipped), other, data[: len(data) // 2], b""]))
                    file.truncate()
        await self._kill(0.5, "kill_wave", rng)

    async def _kill_client(self, kind: str, rng: Random) -> None:
        (victim,) = await self._choose(self._cluster.clients, 0, rng)
        with self._recording(kind, [victim]):
            victim.process.destroy()
        await self._cluster.add_client(victim.process.name.rpartition("-")[0])

    async def _freeze_scheduler(self, kind: str, rng: Random) -> None:
        async with self._scheduler() as scheduler:
            scheduler.signal(SIGSTOP)
            with self._recording(kind, []):
                await asyncio.sleep(rng.choice([3, 8, 18, 18, 25, 60] if self.count > 50 else [18]))
            scheduler.signal(SIGCONT)

    async def _kill_scheduler(self, kind: str, rng: Random) -> None:
        async with self._scheduler() as scheduler:
            with self._recording(kind, []):
                scheduler.destroy()
                if rng.random() < 0.7:
                    power.cut(self._cluster.folder, scheduler.pid, rng)
                await asyncio.sleep(rng.choice([0, 2, 7, 10] if self.count > 50 else [7]))
                await self._cluster.start_scheduler()

    async def _cause_outage(self, kind: str, rng: Random) -> None:
        async with self._scheduler():
            await self._outages.cause_one(rng)

    @contextlib.asynccontextmanager
    async def _scheduler(self) -> AsyncIterator[Process]:
        while self._scheduler_troubled:
            await asyncio.sleep(0.1)
        self._scheduler_troubled = True
        assert self._cluster.scheduler is not None
        yield self._cluster.scheduler
        asyncio.get_running_loop().call_later(_RESPITE, setattr, self, "_scheduler_troubled", False)
