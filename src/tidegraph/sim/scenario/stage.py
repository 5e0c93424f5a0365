"""The commands of a scenario file. ``drop-link w1 x=y`` calls ``Stage.drop_link("w1", x="y")``.

After each command a moment passes, which is long enough for messages to get where they can. A
command that ends in ``&`` is followed by the next at once. One that begins with ``quietly`` leaves
no transcript.
"""

import keyword
from typing import Final

from tidegraph.core.scheduler.model.tasks import TASK_TABLE
from tidegraph.protocol import control, jobs, worker_io
from tidegraph.protocol.scheduler_io import SchedulerSettings
from tidegraph.sim.cluster import liveness
from tidegraph.sim.cluster.client import Client
from tidegraph.sim.cluster.world import World
from tidegraph.sim.model.environment import Conditions
from tidegraph.sim.model.executor import Executor
from tidegraph.sim.model.nodes import Machine
from tidegraph.sim.model.plans import Job
from tidegraph.sim.model.timeline import NEVER, Process, Stream, check
from tidegraph.sim.scenario.graphs import Sketch, amount, options
from tidegraph.sim.scenario.transcript import Transcript

_MOMENT: Final = 0.005
_SLOW_DISK: Final = 5.0
_BRIEF: Final = 0.001  # what is left of each task once the script lets go


class Stage:
    world: World

    def __init__(self) -> None:
        self.settled = False
        self._sketches: dict[str, Sketch] = {}
        self._transcript = Transcript(self._sketches)
        self._clients: dict[str, Client] = {}  # by graph
        self._held: dict[tuple[str, str], Stream] = {}
        self._body: list[str] = []

    def perform(self, command: str, body: list[str]) -> None:
        self._transcript.muted = command.startswith("quietly ")
        name, *words = command.removeprefix("quietly ").removesuffix("&").split()
        named = options([word for word in words if "=" in word])
        self._body = body
        if name != "start":
            self._transcript.begin(self.world.now)
        getattr(self, name.replace("-", "_"))(
            *[word for word in words if "=" not in word],
            **{key + "_" * keyword.iskeyword(key): value for key, value in named.items()},
        )
        if not (command.endswith("&") or name in ("expect", "show", "hide", "step")):
            self.world.run_for(_MOMENT)

    def transcript(self) -> list[str]:
        """What has happened since the last call."""
        lines, self._transcript.lines = self._transcript.lines, []
        return lines

    # The cluster and its work.

    def start(self, *workers: str, slice: str = "", storage: str = "", **machine: str) -> None:
        """``slice`` is how many tasks one step may repair. With ``storage=yes``, cuts are saved."""
        size = int(slice or SchedulerSettings().slice_size)
        settings = SchedulerSettings(slice_size=size, storage=storage == "yes")
        self.world = World(Conditions(settings), observer=self._transcript)
        self.join(*workers, **machine)

    def join(self, *workers: str, slots: str = "1", memory: str = "16GB") -> None:
        """Each is on a machine of its own. ``w[3]`` stands for w0, w1 and w2."""
        for pattern in workers:
            stem, _, count = pattern.removesuffix("]").partition("[")
            for name in [f"{stem}{index}" for index in range(int(count))] if count else [stem]:
                self.world.add_worker(Machine(name, name, int(slots), amount(memory)))

    def submit(
        self,
        name: str = "graph",
        *traits: str,
        pieces: str = "1",
        over: str = "0s",
        user: str = "user",
    ) -> None:
        """The tasks follow, indented. Recipes arrive in so many ``pieces``, ``over`` some time."""
        sketch = self._sketches[name] = Sketch(name, self._body, self._sketches)
        check(
            set(traits) <= {"persist", "no-speculation", "unknown-code"}, "unknown traits:", traits
        )
        sketch.plan.speculate = "no-speculation" not in traits
        sketch.plan.harmless = "unknown-code" not in traits
        sketch.plan.persist = "persist" in traits
        client = self._clients[name] = self.world.add_client(user)
        client.submit(sketch.plan, int(pieces), _seconds(over))

    def finish(self, *keys: str, on: str = "") -> None:
        """Let each of these running tasks end in turn."""
        for turn, key in enumerate(keys):
            self.world.run_for(_MOMENT if turn else 0.0)
            self._executor(key, on).finish()

    def close(self, graph: str = "graph") -> None:
        self._clients[graph].close(self.world.jobs[graph])

    def wait(self, time: str) -> None:
        self.world.run_for(_seconds(time))

    def step(self, count: str) -> None:
        """Let the scheduler take only about this many steps."""
        self.world.run_for((int(count) + 0.5) * self.world.conditions.turn)

    def show(self, *kinds: str) -> None:
        self._transcript.hidden -= set(kinds)

    def hide(self, *kinds: str) -> None:
        self._transcript.hidden |= set(kinds)

    # Faults.

    def hold(self, from_: str = "", to: str = "") -> None:
        """Delay a worker's messages to the scheduler, or the scheduler's to it or a client."""
        if to == "client":
            stream = self._clients["graph"].down
        else:
            worker = self.world.workers[from_ or to]
            worker.troubled = True
            stream = worker.up if from_ else worker.down
        self._held[from_, to] = stream
        stream.hold()

    def deliver(self, from_: str = "", to: str = "") -> None:
        """End a ``hold``, even if that incarnation is over by now."""
        stream = self._held.pop((from_, to))
        stream.deliver(len(stream.frames))
        stream.release()

    def lag(self, worker: str, by: str) -> None:
        """From now on, everything that it says reaches the scheduler this much later."""
        self.world.workers[worker].troubled = True
        self.world.workers[worker].up.lag = _seconds(by)

    def kill(self, *workers: str) -> None:
        for name in workers:
            self.world.workers[name].kill()

    def kill_client(self, graph: str = "graph") -> None:
        self._clients[graph].leave()

    def freeze(self, name: str) -> None:
        self._process(name).freeze()

    def thaw(self, name: str) -> None:
        self._process(name).thaw()

    def restart_scheduler(self) -> None:
        self.world.restart_scheduler()

    def drop_link(self, worker: str) -> None:
        self.world.workers[worker].drop_link()

    def restore_link(self, worker: str) -> None:
        self.world.workers[worker].restore_link()

    def drain(self, *workers: str, grace: str = "30s") -> None:
        for name in workers:
            self.world.workers[name].drain(_seconds(grace))

    def cut(self, from_: str, to: str) -> None:
        """Fetches by one worker from another go unanswered. The relay still works."""
        self.world.network.cuts.append((from_, to))

    def refuse_fetches(self, worker: str) -> None:
        """It still answers the scheduler, but fails every transfer, relayed or not."""
        self.world.spoil_copies()
        self.world.workers[worker].refusing = True

    def corrupt_transfers(self, chance: str) -> None:
        self.world.network.corruption = float(chance)

    def damage_spills(self, worker: str) -> None:
        self.world.spoil_copies()
        disk = self.world.workers[worker].store.disk
        check(disk, "nothing has been spilled by", worker)
        disk.update(dict.fromkeys(disk))

    def disk(self, worker: str, state: str) -> None:
        """Make a spill disk ``full``, ``slow`` or ``sound``."""
        check(state in ("full", "slow", "sound"), "a disk cannot be", state)
        store = self.world.workers[worker].store
        store.full, store.slowness = state == "full", _SLOW_DISK * (state == "slow")
        self.world.disk_filled |= store.full

    def storage(self, state: str) -> None:
        """Make shared storage ``failing``, ``slow`` or ``sound``."""
        check(state in ("failing", "slow", "sound"), "storage cannot be", state)
        storage = self.world.scheduler.storage
        storage.failing, storage.slowness = state == "failing", _SLOW_DISK * (state == "slow")

    # Assertions.

    def settle(self, within: str = "60s", **endings: str) -> None:
        """Let every task end. Each graph must be answered in time, and then leave nothing behind.

        A graph that should end otherwise is named with its ending, as in ``graph=crashed``.
        """
        world, deadline = self.world, self.world.now + _seconds(within)
        self._transcript.muted = self.settled = True
        for sketch in self._sketches.values():
            sketch.plan.seconds = [_BRIEF if s == NEVER else s for s in sketch.plan.seconds]
        for worker in world.living_workers():
            for executor in worker.executors:
                if executor.running():
                    worker.after(_BRIEF, self._let_go, executor)
        while waiting := [job.plan for job in world.jobs.values() if not job.outcome]:
            check(world.now < deadline, f"not ended within {within}:", waiting)
            world.run_for(_MOMENT)
        for name, job in world.jobs.items():
            wanted = endings.pop(name, "persisted" if job.plan.persist else "answered")
            check(wanted in job.outcome.split(), f"{name} should be {wanted}, not", job.outcome)
            world.narrate(f"{name}: {job.outcome}" + "; matches a serial run" * bool(job.answer))
        check(not endings, "no such graphs:", endings)
        liveness.settle(world)
        world.narrate("nothing is left behind")

    def expect(self, subject: str, *words: str, **wanted: str) -> None:
        """Check counts or states.

        ``starts x=2``         how often a task has started; ``x[*]`` stands for each of a row
        ``state x=parked``     on the scheduler
        ``sent Fetch=0``       messages and instructions of a type, since the scenario began
        ``unchanged scheduler Finished``   such a message came stale, and left the state as it was
        ``repairing``          the scheduler is between two slices of a repair
        """
        if subject == "unchanged":
            core, kind = words
            check(self.world.natural[f"{core}: {kind}"], f"no stale {kind} reached a {core}")
        elif subject == "repairing":
            check(self.world.scheduler.core.repairing, "no repair is under way")
        else:
            check(wanted and not words, "nothing is expected of", subject)
        for key, value in wanted.items():
            for found in self._measure(subject, key):
                check(str(found) == value, f"{subject} {key} should be {value}, not", found)

    def _measure(self, subject: str, key: str) -> list[int] | list[str]:
        if subject == "sent":
            known = any(hasattr(module, key) for module in (control, jobs, worker_io))
            check(known, "no such message:", key)
            return [self._transcript.sent[key]]
        job, tasks = self._find(key)
        if subject == "starts":
            return [job.starts[task] for task in tasks]
        check(subject == "state", "cannot measure", subject)
        column = self.world.scheduler.core.graphs[job.graph].state
        return [TASK_TABLE.states[column[task]] for task in tasks]

    def _find(self, pattern: str) -> tuple[Job, list[int]]:
        for name, sketch in self._sketches.items():
            if tasks := sketch.tasks(pattern):
                return self.world.jobs[name], tasks
        raise KeyError(pattern)

    def _executor(self, key: str, on: str) -> Executor:
        job, (task,) = self._find(key)
        workers = [self.world.workers[on]] if on else self.world.living_workers()
        found = [e for w in workers for e in w.executors if e.running() == (job, task)]
        check(len(found) == 1, f"{key} is running in {len(found)} executors")
        return found[0]

    def _let_go(self, executor: Executor) -> None:
        if (run := executor.running()) and run[0].plan.seconds[run[1]] == _BRIEF:
            executor.finish()

    def _process(self, name: str) -> Process:
        return self.world.scheduler if name == "scheduler" else self.world.workers[name]


def _seconds(text: str) -> float:
    return float(text.removesuffix("s"))
