"""The scheduler's state machine. ``graph`` explains a task's life; ``machine`` is the way in."""

from tidegraph.core.scheduler.machine import SchedulerCore

__all__ = ["SchedulerCore"]
