"""The scheduler's state machine. ``machine`` is the way in.

* ``model`` is the state, and says who may write each part of it.
* ``safety`` moves tasks and values from state to state. Every promise rests on it alone.
* ``policy`` chooses what runs where and what is copied. A bad choice costs only time, because it
  can act only through ``safety.commands``.
"""

from tidegraph.core.scheduler.machine import SchedulerCore

__all__ = ["SchedulerCore"]
