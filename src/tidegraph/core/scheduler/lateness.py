"""Keeping work from workers whose messages arrive, but seconds late."""

from tidegraph.core.scheduler.state import NEVER, SchedulerState


def reconsider(s: SchedulerState) -> None:
    """Late workers get tasks only if there is nobody else."""
    late = [w for w in s.accepting.values() if w.lag]
    s.bearable_lag = NEVER if len(late) == len(s.accepting) else 0.0
    s.touched.update((w.id, w) for w in late)
