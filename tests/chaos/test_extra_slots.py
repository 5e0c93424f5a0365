"""A worker's log may show more slots than it was started with, for a user who had none."""

from types import SimpleNamespace

from chaos.checks.logs import Audit, examine
from tidegraph.eventlog.replay import Replayed
from tidegraph.protocol.worker_io import Execute, ExecutorDied


def test_an_extra_slot_is_followed_but_never_idle():
    def step(wall, stimuli, instructions):
        return Replayed(SimpleNamespace(stimuli=stimuli), wall, instructions)

    own, extra = (Execute(slot, 1, 1, [slot], [slot + 1], [[]]) for slot in range(2))
    steps = [step(1.0, [], [own, extra]), step(2.0, [ExecutorDied(1, 1, 0, 0)], [])]
    examine(audit := Audit("", 1, 1), SimpleNamespace(slots=1), steps)
    assert [spell for spell in audit.idle if spell[1] > 1] == []
