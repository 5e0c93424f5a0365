"""What a client may be told."""

from tidegraph.protocol import jobs
from tidegraph.protocol.names import NONE_SIZE
from tidegraph.sim.explore.models import Fault, Model
from tidegraph.sim.explore.processes import Value
from tidegraph.sim.explore.state import State
from tidegraph.sim.model.plans import Plan
from tidegraph.sim.model.timeline import check


def check_answer(plan: Plan, answer: tuple[Value, ...], written: frozenset[Value]) -> None:
    """The outputs and the last writes must fit one serial run."""
    outputs = [task for task in sorted(plan.outputs) if plan.sizes[task] != NONE_SIZE]
    check([value.task for value in answer] == outputs, "the wrong outputs:", answer)
    check({value.task for value in written} == plan.writes, "an answer before every write")
    seen: dict[int, Value] = {}
    pending = [*answer, *written]
    while pending:
        value = pending.pop()
        inputs = [x for x in plan.inputs[value.task] if plan.sizes[x] != NONE_SIZE]
        check([x.task for x in value.inputs] == inputs, "the wrong inputs:", value)
        same = seen.setdefault(value.task, value) == value
        check(same, "the answer and the last writes mix two values of task", value.task)
        pending += value.inputs


def is_justified(model: Model, plan: Plan, state: State, failure: jobs.GraphFailed) -> bool:
    """Only a granted ``at_most_once`` task may fail, and only if a fault may have hit it."""

    def happened(fault: Fault) -> bool:
        return state.faults.count(fault) < model.faults.count(fault)

    if failure.task not in plan.at_most_once or not state.history.granted:
        return False
    if failure.ending == jobs.Ending.CRASHED:
        return happened(Fault.SEGFAULT)
    forgotten = happened(Fault.CRASH) and (happened(Fault.PAUSE) or happened(Fault.SILENCE))
    lost = any(
        not h.worker or n not in state.scheduler.workers for n, h in enumerate(state.hosts, 1)
    )
    return failure.ending == jobs.Ending.NOT_REPEATABLE and (lost or forgotten)
