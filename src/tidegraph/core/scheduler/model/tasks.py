"""The states of a task.

A task is *active* from when its result is wanted until it is ``DONE``. The numbers are in an order
that the code relies on: below ``AHEAD`` it is active and unassigned, and from ``DONE`` it has run.
"""

from typing import Final

from tidegraph.core.transitions import Table

WAITING: Final = 0
ROOT: Final = 1
READY: Final = 2
UNCHECKED: Final = 3
PARKED: Final = 4
AHEAD: Final = 5
ASSIGNED: Final = 6
DONE: Final = 7
ABSENT: Final = 8
RESTORING: Final = 9

TASK_TABLE: Final = Table(
    "task",
    {
        WAITING: "waiting",
        ROOT: "root",
        READY: "ready",
        UNCHECKED: "unchecked",
        PARKED: "parked",
        AHEAD: "ahead",
        ASSIGNED: "assigned",
        DONE: "done",
        ABSENT: "absent",
        RESTORING: "restoring",
    },
    {
        (ROOT, ASSIGNED): "its turn comes",
        (ROOT, UNCHECKED): "it is not dealt: an import, a call, or it has needs",
        (ROOT, DONE): "an import that only stands for its source",
        (WAITING, READY): "last input finishes",
        (WAITING, AHEAD): "its worker is making its last inputs",
        (WAITING, PARKED): "an input's holder is silent",
        (READY, ASSIGNED): "a worker has room",
        (READY, DONE): "a barrier or a dropped call, which never runs",
        (READY, WAITING): "an input is lost",
        (READY, UNCHECKED): "an input is in doubt",
        (AHEAD, ASSIGNED): "last input finishes",
        (AHEAD, DONE): "finishes with its inputs",
        (AHEAD, UNCHECKED): "handed back, lost or rolled back",
        (ASSIGNED, DONE): "finishes",
        (ASSIGNED, UNCHECKED): "handed back, retried, lost or rolled back",
        (UNCHECKED, WAITING): "an input does not exist",
        (UNCHECKED, READY): "its inputs exist",
        (UNCHECKED, PARKED): "an input's holder is silent",
        (PARKED, UNCHECKED): "the holder speaks or dies",
        (DONE, ABSENT): "released, lost or rolled back",
        (ABSENT, UNCHECKED): "needed again",
        (ABSENT, RESTORING): "needed again, and on storage",
        (RESTORING, DONE): "a worker has read it",
        (RESTORING, ABSENT): "unreadable, or rolled back",
    },
)
