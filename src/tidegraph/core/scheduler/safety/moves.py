"""The legal moves of a task, by the state that they lead to. Only ``safety`` may import them."""

from typing import Final

from tidegraph.core.scheduler.model import tasks
from tidegraph.core.scheduler.model.tasks import TASK_TABLE

TO_WAITING: Final = TASK_TABLE.into(tasks.WAITING)
TO_READY: Final = TASK_TABLE.into(tasks.READY)
TO_UNCHECKED: Final = TASK_TABLE.into(tasks.UNCHECKED)
TO_PARKED: Final = TASK_TABLE.into(tasks.PARKED)
TO_AHEAD: Final = TASK_TABLE.into(tasks.AHEAD)
TO_ASSIGNED: Final = TASK_TABLE.into(tasks.ASSIGNED)
TO_DONE: Final = TASK_TABLE.into(tasks.DONE)
TO_ABSENT: Final = TASK_TABLE.into(tasks.ABSENT)
TO_RESTORING: Final = TASK_TABLE.into(tasks.RESTORING)
