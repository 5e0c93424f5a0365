"""Keeping work from workers whose messages arrive, but seconds late.

Such a worker is never silent, so it keeps its lease and its values are read as usual. But whatever
follows from one of its tasks waits for its report, and in a deep graph that happens at every layer.
So it is given tasks only while they would wait even longer for the prompt workers.
"""

from typing import Final

from tidegraph.core.scheduler.state import NEVER, SchedulerState, Worker

MARGIN: Final = 2  # the backlog must outlast a late report, and leave time for what follows from it


def reconsider(s: SchedulerState) -> None:
    """Once a tick, work out how late a worker may be and still be of use."""
    prompt = [w for w in s.accepting.values() if not w.lag]
    s.bearable_lag = _backlog(s, prompt) / MARGIN
    for w in s.accepting.values():
        if w.lag:
            s.touched[w.id] = w
            s.counters["late workers passed over" if s.passes_over(w) else "late workers used"] += 1


def _backlog(s: SchedulerState, prompt: list[Worker]) -> float:
    """Seconds that these workers need for the tasks that could run now."""
    graphs = s.runnable.values()
    if not prompt or any(g.oversized for g in graphs):  # which may fit only a late worker
        return NEVER
    micros = sum([g.unassigned() * g.typical for g in graphs])
    micros += sum([w.load.micros for w in prompt])
    # Estimates can be far too low. Then no slot is free, and yet nothing finishes.
    stuck = min([0.0 if w.id in s.idle else s.now - w.progress_at for w in prompt])
    return stuck + micros / sum([w.slots for w in prompt]) / 1e6
