"""The half of the scheduler that chooses. It reads the model, and acts through ``safety.commands``.

``step`` is the way in. Each package has one subject:

* ``sharing``: whose turn it is, and which slots and resources a task may use.
* ``placement``: which worker has first refusal of a task, and how much work it should have.
* ``assigning``: handing out blocks of tasks by those two, and taking slots back.
* ``capacity``: caps on users, and which graphs wait for room.
* ``copies``: what is copied against failures, and where to.
* ``health``: which workers are better left unused.
"""

from tidegraph.core.scheduler.policy.assigning.interrupting import remake_outputs
from tidegraph.core.scheduler.policy.copies.draining import begin_round as tend_drains
from tidegraph.core.scheduler.policy.copies.draining import go_on as go_on_with_drains
from tidegraph.core.scheduler.policy.copies.summaries import keep_inputs
from tidegraph.core.scheduler.policy.gathering import left_for_later
from tidegraph.core.scheduler.policy.health.lateness import forget_pauses
from tidegraph.core.scheduler.policy.health.speeds import observe as observe_flow
from tidegraph.core.scheduler.policy.step import choose, observe, observe_worker

__all__ = [
    "choose",
    "forget_pauses",
    "go_on_with_drains",
    "keep_inputs",
    "left_for_later",
    "observe",
    "observe_flow",
    "observe_worker",
    "remake_outputs",
    "tend_drains",
]
