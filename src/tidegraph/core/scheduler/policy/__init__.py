"""The half of the scheduler that chooses. It reads the model, and acts through ``safety.commands``.

There is one mechanism for each question:

* ``stretches`` and ``affinity``: which worker has first refusal of a root, and of any other task.
* ``blocks``: how much connected work it is given at a time.
* ``balance``: who is served, and evening out queues. ``moving`` says what that costs.
* ``newcomers``: which workers may be slow over their first tasks.
* ``isolating``: which workers are better left unused, by ``links``, ``speeds`` and ``lateness``.
* ``crews``: whose graph a worker serves, by the clocks of ``fairness``. ``seats`` keeps slots
  between a graph's blocks, and ``interrupting`` takes them back.
* ``cuts``: what is copied against failures, which ``replication`` then places. ``summaries``
  keeps what needs no copying.
"""

from tidegraph.core.scheduler.policy.gathering import left_for_later
from tidegraph.core.scheduler.policy.interrupting import remake_outputs
from tidegraph.core.scheduler.policy.lateness import forget_pauses
from tidegraph.core.scheduler.policy.replication import tend_drains
from tidegraph.core.scheduler.policy.speeds import observe as observe_flow
from tidegraph.core.scheduler.policy.summaries import keep_inputs
from tidegraph.core.scheduler.policy.turn import choose, observe, observe_worker

__all__ = [
    "choose",
    "forget_pauses",
    "keep_inputs",
    "left_for_later",
    "observe",
    "observe_flow",
    "observe_worker",
    "remake_outputs",
    "tend_drains",
]
