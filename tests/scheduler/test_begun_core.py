"""Generated histories of runs that skip what exists, on a model of their disk and their cluster.

No run may succeed having skipped a file that was cut short before it was submitted, no whole file
may be set aside, and nobody may wait for ever.
"""

import io
import itertools
import random
from collections import Counter, deque
from dataclasses import dataclass

import msgspec
import pytest

from tidegraph.core.files import FilesCore
from tidegraph.eventlog import flat_pickle
from tidegraph.protocol.begun import (
    Answered,
    BegunFile,
    Changed,
    Errand,
    Event,
    FileEntry,
    FileNews,
    FileSettings,
    FileStimulus,
    Place,
    Presence,
    Run,
    SetAside,
    Standing,
    Start,
    Survey,
    Told,
)
from tidegraph.runtime.scheduler.state.ledger import Ledger

PATHS = b"/out/a", b"/out/b"
LEASE = 15.0
DECODE = msgspec.msgpack.Decoder(list[FileStimulus]).decode


@dataclass(eq=False)
class File:
    writer: "Runner"
    is_whole: bool | None = False


class Runner:
    def __init__(self, model, run, worker):
        self.model, self.run, self.worker = model, run, worker
        self.path = model.paths[run.graph]
        self.asked = None
        self.rewriters = set()  # which were allowed to begin its file since it was
        self.lost_before = {x.run for x in model.runners if model.is_known_lost(x)}
        self.is_alive, self.has_raised = True, False
        self.is_heir = bool(model.core.heirs_among("ada", run.graph, [(run.assignment, 0)]))
        self.is_wary = bool(model.core.edition("ada"))
        self.answer, self.steps = None, self.life()

    def life(self):
        model, disk, left, watched = self.model, self.model.disk, [], []
        if self.is_wary:
            watched = (yield Event.ENTERS, None).watched
        if self.is_heir:
            left = (yield Event.INHERITS, None).left
        if self.path in watched:
            left = left + (yield Event.MEETS, self.file(Start.PARTIAL)).left
        found = disk.get(self.path)
        is_taken = found and not found.is_whole and found.writer.is_alive
        if found and (is_taken or model.random.random() < 0.7):
            is_cut = found is model.cut[self.run.graph] or found.writer.run[:2] == self.run[:2]
            is_raced = found.writer.rewriters - self.lost_before
            if is_cut and found.is_whole is False and not is_raced and model.is_current(self.run):
                assert left or model.is_sound(found.writer), "a half-written file was skipped"
                model.counts["refused"] += 1
            return
        if model.claims.setdefault(self.path, self) is not self:  # two writers are a user's bug
            return
        yield Event.BEGINS, (file := self.file(Start.EMPTIED if found else Start.MADE))
        disk[self.path] = own = File(self)
        yield None
        if model.random.random() < 0.2:
            self.has_raised = True
            yield Event.RAISED, None
            return
        own.is_whole = None  # it may be set aside until its run has been told otherwise
        yield Event.FINISHED, file
        own.is_whole = True
        assert own not in model.aside, "a run counts on a file that has been set aside"
        model.done.add(self.run.graph)

    def file(self, start):
        return BegunFile(self.path, Place(), start, self.model.time)

    def step(self):
        try:
            if self.answer and self.answer.is_superseded:
                return self.die()
            if asked := self.steps.send(self.answer):
                self.asked = self.model.tell(self, *asked)
        except StopIteration:
            self.end()

    def end(self):
        self.is_alive = False
        if self.model.claims.get(self.path) is self:
            del self.model.claims[self.path]

    def die(self):
        self.end()
        unanswered = self.model.unanswered
        if self.asked and unanswered[self.asked][1].event not in (Event.FINISHED, Event.RAISED):
            del unanswered[self.asked]
        self.model.tell(self, Event.DIED, None)


class Model:
    """Each step is also read back as from an event log, and must make a twin decide alike."""

    runner = Runner

    def __init__(self, seed):
        self.random, self.numbers, self.time = random.Random(seed), itertools.count(1), 0.0
        self.disk, self.aside, self.claims, self.counts = {}, [], {}, Counter()
        self.paths, self.submitted, self.cut, self.latest = {}, {}, {}, {}  # by graph
        self.cancelled, self.done, self.silent = set(), set(), set()
        self.queues, self.errands, self.runners, self.unanswered = {}, [], [], {}
        self.told, self.allowed, self.ledger = {}, {}, Ledger(0)
        self.start_core()
        self.join()

    def start_core(self):
        settings = FileSettings(2 * LEASE, 1000 * next(self.numbers))
        self.core, self.twin = FilesCore(settings), FilesCore(settings)

    def step(self, *stimuli):
        """As the scheduler's driver does, it first says what has changed."""
        facts, told = self.core.facts, [x for x in stimuli if type(x) is Told]
        runs = sorted(self.core.runs().union(x.news.run for x in told))
        workers = sorted(self.core.workers().union(self.queues, facts.workers))
        news = [x for x in map(self.standing, runs) if x != facts.of(x.run)]
        news += [x for x in map(self.presence, workers) if x != facts.worker(x.worker)]
        if news or stimuli:
            self.step_both([*news, *stimuli])

    def step_both(self, stimuli):
        instructions = self.core.step(self.time, stimuli)
        assert self.twin.step(self.time, DECODE(msgspec.msgpack.encode(stimuli))) == instructions
        for instruction in instructions:
            if type(instruction) is Answered:
                self.answer(instruction.heard)
            elif type(instruction) is Errand:
                self.errands.append((instruction.worker, instruction.order))
            else:
                self.ledger.enter(instruction)

    def snapshot(self):
        flat_pickle.dump(self.core, file := io.BytesIO())
        self.twin = flat_pickle.load(io.BytesIO(file.getvalue()))

    def standing(self, run):
        is_current, is_over = self.is_current(run), run.graph in self.cancelled
        is_replaced, submitted = self.latest[run.graph] > run.assignment, self.submitted[run.graph]
        verdicts = is_current, is_replaced, is_current, self.is_due(run), is_over
        return Standing(run, *verdicts, is_attended=True, submitted_at=submitted)

    def presence(self, worker):
        return Presence(worker, self.is_member(worker), self.is_in_touch(worker))

    def is_current(self, run):
        return run.graph not in self.cancelled and self.latest[run.graph] == run.assignment

    def is_due(self, run):
        return run.graph not in self.cancelled | self.done

    def is_member(self, worker):
        return worker in self.queues

    def is_in_touch(self, worker):
        return worker in self.queues and worker not in self.silent

    def is_sound(self, runner):
        return runner.is_alive and self.is_current(runner.run) and self.is_in_touch(runner.worker)

    def is_known_lost(self, runner):
        """Until then, a graph that names its file races a writer, as it would with no fault."""
        has_said = not (runner.is_alive or any(x is runner for x, _ in self.unanswered.values()))
        return has_said or not (self.is_current(runner.run) and self.is_member(runner.worker))

    def tell(self, runner, event, file, about=None):
        news = FileNews(runner.run, event, file, next(self.numbers), about=about, time=self.time)
        self.unanswered[news.request] = self.told[news.request] = runner, news
        self.queues[runner.worker].append(news)
        return news.request

    def some(self, among):
        return self.random.sample(among := list(among), min(1, len(among)))

    def answer(self, heard):
        runner, _ = self.unanswered.pop(heard.request, (None, None))
        asker, news = self.told[heard.request]  # even if it has died since
        if news.event is Event.BEGINS and not heard.is_superseded:
            for earlier in (allowed := self.allowed.setdefault(asker.path, [])):
                earlier.rewriters.add(news.run)
            allowed.append(asker)
        if runner and runner.asked == heard.request:
            runner.asked, runner.answer = None, heard

    def join(self):
        self.queues[next(self.numbers)] = deque()

    def submit(self):
        self.paths[graph := next(self.numbers)] = path = self.random.choice(PATHS)
        file = self.disk.get(path)
        is_cut = file and not file.writer.has_raised and self.is_known_lost(file.writer)
        self.submitted[graph], self.cut[graph] = self.time, file if is_cut else None
        self.assign(graph)

    def assign(self, graph):
        for worker in self.some(filter(self.is_in_touch, self.queues)):
            self.latest[graph] = next(self.numbers)
            self.step()
            self.runners.append(self.runner(self, Run(graph, 0, self.latest[graph]), worker))

    def rerun(self):
        due = (x for x in self.runners if self.is_current(x.run) and self.is_due(x.run))
        for runner in self.some(x for x in due if not self.is_sound(x)):
            self.assign(runner.run.graph)

    def living(self):
        return [x for x in self.runners if x.is_alive and self.is_in_touch(x.worker)]

    def work(self):
        for runner in self.some(x for x in self.living() if not x.asked):
            runner.step()

    def deliver(self):
        for worker in self.some(x for x in self.queues if self.queues[x] and self.is_in_touch(x)):
            if isinstance(news := self.queues[worker].popleft(), SetAside):
                self.step(news)
            else:
                self.step(Told(worker, None if news.run.graph in self.cancelled else "ada", news))

    def run_errand(self):
        for worker, order in self.some(x for x in self.errands if self.is_in_touch(x[0])):
            self.errands.remove((worker, order))
            self.queues[worker].append(SetAside(order.ticket, list(map(self.settle, order.files))))

    def settle(self, file):
        if file.start is Start.NEW and file.path in self.disk:
            self.aside.append(moved := self.disk.pop(file.path))
            assert not moved.is_whole, "a whole file was set aside"
            assert not self.is_sound(moved.writer), "a file was set aside under its writer"
            self.counts["set aside"] += 1
        return file if file.path in self.disk else None

    def cancel(self):
        self.cancelled.update(x.run.graph for x in self.some(self.runners[-4:]))

    def kill(self):
        for runner in self.some(self.living()):
            runner.die()

    def hush(self):
        self.silent ^= set(self.some(self.queues))

    def give_up(self):
        for worker in self.some(self.silent):
            self.silent.remove(worker)
            del self.queues[worker]
            for runner in self.runners:
                if runner.worker == worker:
                    runner.end()
            self.join()
            self.join()

    def tick(self):
        self.time += self.random.choice([0.1, 1.0, LEASE, 300 * LEASE])
        self.survey()

    def survey(self):
        self.step(Survey())

    def restart(self):
        saved = msgspec.msgpack.decode(msgspec.msgpack.encode(self.ledger), type=Ledger)
        self.errands = []
        self.start_core()
        changes = [Changed(log, [*own.values()]) for log, own in saved.changes.items()]
        self.step_both([*map(self.as_of_old, saved.files.values()), *saved.logs.values(), *changes])
        for worker in self.queues:
            self.queues[worker] = deque(
                x for by, x in self.unanswered.values() if by.worker == worker
            )

    def as_of_old(self, entry):
        """Only an earlier release's state has files that are to be set aside."""
        found = self.disk.get(entry.file.path)
        if entry.file.start is Start.MADE and found and found.writer.run == entry.run:
            entry = msgspec.structs.replace(entry, file=entry.file._replace(start=Start.NEW))
        return entry

    def play(self):
        calm = [self.work, self.deliver, self.run_errand]
        faults = [self.cancel, self.kill, self.hush, self.give_up, self.restart]
        for action in self.random.choices(
            6 * calm + 2 * [self.submit, self.rerun, self.tick] + faults, k=400
        ):
            self.time += 0.001
            action()
            self.step()
        self.silent.clear()
        self.snapshot()
        for _ in range(2000):
            if not self.living():
                return self.counts
            for action in (*calm, self.survey):  # no time passes, so no timer helps
                action()
                self.step()
        raise AssertionError("a run waits for ever")


def in_parts(quick, total, parts=4):
    """Each is well within a test's time limit."""
    slow = (range(quick + n, total, parts) for n in range(parts))
    return [range(quick), *(pytest.param(x, marks=pytest.mark.slow) for x in slow)]


@pytest.mark.parametrize("seeds", in_parts(300, 5000))
def test_no_history_takes_a_half_file_or_moves_a_whole_one(seeds):
    counts = Counter()
    for seed in seeds:
        try:
            counts += Model(seed).play()
        except AssertionError as error:
            error.add_note(f"seed {seed}")
            raise
    assert min(counts["refused"], counts["set aside"]) > len(seeds) / 10


@pytest.mark.parametrize("start", list(Start)[:5])
def test_a_record_that_an_earlier_release_stored_is_honoured(start):
    file = [b"/out/a", ["", ""], int(start), 5.0, None, None, False, False, False, 0, False]
    stored = ["FileEntry", "ada", [1, 0, 1], 7, file, None, False, False, 0, False]
    model = Model(0)
    model.submitted[1], model.latest[1] = 0.0, 1
    model.cancelled.add(1)
    model.step_both([msgspec.msgpack.decode(msgspec.msgpack.encode(stored), type=FileEntry)])
    model.step()
    ((_, errand),) = model.errands
    assert errand.files == [BegunFile(b"/out/a", Place(), start, 5.0)]
    model.step(errand)
    model.submitted[2], model.latest[2] = 1.0, 2
    (worker,) = model.queues
    told = [
        Told(worker, "bob", FileNews(Run(2, 0, 2), event, errand.files[0]))
        for event in (Event.ENTERS, Event.MEETS)
    ]
    entering, meeting = model.core.step(0.0, [model.standing(Run(2, 0, 2)), *told])
    assert (entering.heard.watched, meeting.heard.left) == ([b"/out/a"], errand.files)
