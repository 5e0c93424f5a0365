"""Generated histories of runs that are undone, on the model of ``test_begun_core``.

Each task makes the files of its own that are missing, by way of a scratch file that all share.

* No change is made before it is durable, nor after its log has been handed on.
* Only a task's next run undoes a lost one, and never over another task's work.
* A run that succeeds has whole files, and has read back its own scratch file.
* Nobody waits for ever, and no log outlives its task.
"""

from collections import Counter

import pytest

from tests.scheduler.test_begun_core import Model, Runner, in_parts
from tidegraph.protocol.begun import Change, Changes, Event, How, Settlement, Stage

SCRATCH = b"/scratch/a", b"/scratch/b"


class Undoer(Runner):
    def life(self):
        model, disk = self.model, self.model.disk
        self.log, self.count, self.debts = next(model.numbers), 0, set()
        for log, changes in (yield Event.INHERITS, None).logs if self.is_heir else ():
            yield from self.settle(log, changes)
        outputs = [b"/out/%d/%d" % (self.run.graph, n) for n in range(2)]
        scratch = model.random.sample(SCRATCH, model.random.choice([0, 1, 1, 2]))
        for path in [*scratch, *(x for x in outputs if x not in disk)]:
            self.count += 1
            how = How.EMPTY if path in disk else How.MAKE
            change = Change(self.count, how, path, holds=True, wants_turn=True)
            heard = yield Event.CHANGES, None, Changes(self.log, [change], is_first=self.count == 1)
            if heard.contested:
                model.counts["contested"] += 1
                yield Event.RAISED, None
                model.cancelled.add(self.run.graph)
                return
            if self.log not in model.handed_on:  # or else it was frozen as it had its answer
                assert model.ledger.changes[self.log][self.count] == change
                disk[path] = self, False
                yield None
                if disk.get(path, (None,))[0] is self:
                    disk[path] = self, True
        is_mixed = any(disk.get(path, (None,))[0] is not self for path in scratch)
        is_whole = all(disk.get(path, (None, False))[1] for path in outputs)
        is_owing = any(disk.get(path, (None,))[0] is not self for path in self.debts - {*SCRATCH})
        if is_owing:
            model.counts["refused"] += 1
            yield Event.RAISED, None
            model.cancelled.add(self.run.graph)
            return
        if self.count or self.is_heir:
            yield Event.RETURNED, None
        if model.is_current(self.run):
            assert not is_mixed, "another run emptied its scratch file"
            assert is_whole, "it skipped a half-written file"
            model.done.add(self.run.graph)

    def settle(self, log, changes):
        model, disk = self.model, self.model.disk
        assert log.run[:2] == self.run[:2] and log.stage is not Stage.RUNNING
        if log.stage is Stage.SETTLED:
            self.debts |= model.debts[log.id]
            return
        yield Event.UNDOES, None, Settlement(log.id)
        known = model.ledger.changes.get(log.id, {}).values()  # as a later time of change shows
        foreign = {x.path for x in (*changes, *known) if x.how is How.FOREIGN}
        paths = {x.path for x in changes if x.how is not How.FOREIGN}
        is_undone = paths.isdisjoint(foreign) and model.is_current(self.run)
        for path in paths & disk.keys() if is_undone else ():
            writer, _ = disk[path]
            if writer.log == log.id:
                del disk[path]
                model.counts["undone"] += 1
            else:
                is_earlier = writer.log not in model.ledger.logs or writer.run[:2] == log.run[:2]
                assert is_earlier or path in SCRATCH, "another task's file would be undone"
        model.debts.setdefault(log.id, set()).update(paths)
        self.debts |= paths
        yield Event.SETTLES, None, Settlement(log.id, is_undone)


class UndoingModel(Model):
    runner = Undoer

    def __init__(self, seed):
        self.handed_on, self.debts = set(), {}
        super().__init__(seed)

    def submit(self):
        self.paths[graph := next(self.numbers)] = None
        self.submitted[graph] = self.time
        self.assign(graph)

    def answer(self, heard):
        _, news = self.unanswered.get(heard.request, (None, None))
        if news and news.event is Event.CHANGES and not (heard.is_superseded or heard.contested):
            assert news.about.log not in self.handed_on, "a run went on after it was handed on"
            (path,) = (change.path for change in news.about.changes)
            for log, changes in self.ledger.changes.items():
                is_another = self.ledger.logs[log].run[:2] != news.run[:2]
                if is_another and (own := [x for x in changes.values() if x.path == path]):
                    assert any(x.how is How.FOREIGN for x in own), "its log misses another's change"
                    is_holding = self.ledger.logs[log].stage is Stage.RUNNING
                    assert not (is_holding and any(x.holds for x in own)), "two hold one path"
        self.handed_on.update(log.id for log, _ in heard.logs)
        super().answer(heard)

    def play(self):
        counts = super().play()
        self.cancelled.update(self.submitted)
        for _ in range(200):
            self.deliver()
            self.survey()
        assert not (self.ledger.logs or self.ledger.changes or self.core.logs.by_task)
        return counts


@pytest.mark.parametrize("seeds", in_parts(100, 2000, 6))
def test_no_history_undoes_too_little_or_too_much(seeds):
    counts = Counter()
    for seed in seeds:
        try:
            counts += UndoingModel(seed).play()
        except AssertionError as error:
            error.add_note(f"seed {seed}")
            raise
    assert min(counts[x] for x in ("undone", "refused", "contested")) > len(seeds) / 50, counts
