"""The ways in which a scheduler ends and another carries on."""

import asyncio
import contextlib
import shutil
import time
from collections.abc import Awaitable, Callable
from contextlib import AbstractContextManager
from pathlib import Path
from random import Random
from signal import SIGCONT, SIGSTOP, SIGTERM

from chaos import power
from chaos.cluster import Cluster
from chaos.history import Exited, Outage
from chaos.processes import Process

_EXIT_SECONDS = _TAKEOVER_SECONDS = 30.0
_HARMS = ("emptied", "old", "old, with its mark", "foreign", "snapshot damaged", "log damaged")


class Outages:
    def __init__(
        self,
        cluster: Cluster,
        recording: Callable[[str], AbstractContextManager[None]],
        kill_workers: Callable[[Random], Awaitable[None]],
    ) -> None:
        self._cluster = cluster
        self._recording = recording
        self._kill_workers = kill_workers
        self._state = cluster.folder / "cluster.json.private" / "state"
        self._deck: list[Callable[[Random], Awaitable[None]]] = []
        self._harms: list[str] = []

    async def cause_one(self, rng: Random) -> None:
        if not self._deck:
            self._deck = [self._again, self._with_deaths, self._cut_off] * 2
            self._deck += [self._upgrade, self._failover, self._takeover, self._harm, self._harm]
            rng.shuffle(self._deck)
        await self._deck.pop()(rng)

    @property
    def _scheduler(self) -> Process:
        assert self._cluster.scheduler is not None
        return self._cluster.scheduler

    def _note(self, how: str) -> None:
        self._cluster.record(Outage(time.time(), how))

    def _cut_power(self, rng: Random) -> None:
        self._scheduler.destroy()
        power.cut(self._cluster.folder, self._scheduler.pid, rng)

    async def _expect_exit(self, process: Process, *, cleanly: bool) -> None:
        deadline = time.monotonic() + _EXIT_SECONDS
        while process.alive and time.monotonic() < deadline:
            await asyncio.sleep(0.02)
        if (status := process.popen.returncode) is None or (status == 0) != cleanly:
            self._cluster.record(Exited(time.time(), process.name, f"had status {status}"))
        process.destroy()

    async def _again(self, rng: Random) -> None:
        """It is killed again as it reads its state, or as the workers return."""
        for _ in range(rng.randint(2, 4)):
            self._note("killed in recovery")
            with self._recording("scheduler_kill"):
                self._cut_power(rng)
                if rng.random() < 0.6:
                    await self._kill_once_claimed(rng)
                await self._cluster.start_scheduler()
            await asyncio.sleep(rng.uniform(0, 1.5))

    async def _kill_once_claimed(self, rng: Random) -> None:
        before = set(self._state.glob("epoch-*"))
        starting = asyncio.create_task(self._cluster.start_scheduler())
        while set(self._state.glob("epoch-*")) == before and not starting.done():
            await asyncio.sleep(0.002)
        await asyncio.wait([starting], timeout=0.5 * rng.random() ** 2)
        starting.cancel()
        self._cut_power(rng)

    async def _with_deaths(self, rng: Random) -> None:
        self._note("workers killed meanwhile")
        with self._recording("scheduler_kill"):
            self._cut_power(rng)
            await asyncio.sleep(rng.uniform(0, 7))
            await self._kill_workers(rng)
            await self._cluster.start_scheduler()

    async def _upgrade(self, rng: Random) -> None:
        self._note("stopped cleanly")
        self._scheduler.doomed = True
        with self._recording("scheduler_stopping"):
            self._scheduler.signal(SIGTERM)
            await self._expect_exit(self._scheduler, cleanly=True)
        with self._recording("scheduler_kill"):
            await self._cluster.start_scheduler()

    async def _failover(self, rng: Random) -> None:
        self._note("killed, with a standby")
        old = self._scheduler
        starting = asyncio.create_task(self._cluster.start_scheduler(standby=True))
        await asyncio.sleep(rng.uniform(0.1, 4))
        with self._recording("scheduler_kill"):
            old.destroy()
            await starting

    async def _takeover(self, rng: Random) -> None:
        """The frozen one wakes soon after its successor has begun, and must go quietly."""
        self._note("frozen, with a standby")
        old = self._scheduler
        old.doomed = True
        old.signal(SIGSTOP, children := old.children())
        with self._recording("scheduler_kill"):
            await self._cluster.start_scheduler(standby=True)
        await asyncio.sleep(rng.choice([0, 0.5, 5]))
        old.signal(SIGCONT, children)
        await self._expect_exit(old, cleanly=False)

    async def _cut_off(self, rng: Random) -> None:
        """It keeps its storage, and must give way to a standby that can reach its workers."""
        ways = rng.choice([["to"], ["from"], ["to", "from"]])
        self._note(f"cut off ({' and '.join(ways)}), with a standby")
        cluster, old = self._cluster, self._scheduler
        old.doomed = True
        witnesses = [x for x in cluster.workers if x.process.has_said("Joined")]
        with self._recording("scheduler_kill"), cluster.scheduler_cut_off(ways):
            starting = asyncio.create_task(cluster.start_scheduler(standby=True))
            deadline = time.monotonic() + _TAKEOVER_SECONDS
            while not starting.done() and time.monotonic() < deadline:
                witnesses = [x for x in witnesses if not (x.troubled or x.process.doomed)]
                await asyncio.sleep(0.05)
            if not starting.done():  # which is right if other faults have left it no witness
                if witnesses:
                    cluster.record(Exited(time.time(), old.name, "was cut off, and not replaced"))
                old.destroy()
            await starting
        await self._expect_exit(old, cleanly=False)

    async def _harm(self, rng: Random) -> None:
        """Graphs may be lost, but no answer may be wrong, and no grant or token be given twice."""
        self._harms = self._harms or rng.sample(_HARMS, len(_HARMS))
        harm, state = self._harms.pop(), self._state
        copy, mark = self._cluster.folder / "old-state", state.with_name("mark")
        self._scheduler.signal(SIGSTOP)
        shutil.copytree(state, copy, ignore_dangling_symlinks=True)
        old_mark = mark.read_bytes()
        self._scheduler.signal(SIGCONT)
        await asyncio.sleep(rng.uniform(0.2, 2))
        self._note(f"state {harm}")
        with self._recording("state_loss"):
            with self._recording("scheduler_kill"):
                self._scheduler.destroy()
                if harm.startswith("old") or harm == "emptied":
                    shutil.rmtree(state)
                if harm.startswith("old"):
                    copy.rename(state)
                if harm == "old, with its mark":
                    mark.write_bytes(old_mark)  # so that only workers and clients can tell
                elif harm == "foreign":
                    for about in state.glob("epoch-*/about.json"):
                        about.write_text(about.read_text().replace('"cluster": "', '"cluster": "0'))
                elif harm.endswith("damaged"):
                    kinds = ("snapshot", "spare") if "snapshot" in harm else harm.split()[:1]
                    for file in (x for kind in kinds for x in state.glob(f"epoch-*/{kind}-*")):
                        _flip_a_bit(file, rng)
                await self._cluster.start_scheduler()
            await asyncio.sleep(2)  # it may yet be shown that its state is old, and begin again
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(copy)


def _flip_a_bit(file: Path, rng: Random) -> None:
    if data := bytearray(file.read_bytes()):
        data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
        file.write_bytes(data)
