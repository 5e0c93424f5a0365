"""What the scheduler tells people must agree with the messages that it has sent and heard."""

from collections import Counter

from tidegraph.core.scheduler import views
from tidegraph.protocol.control import Status
from tidegraph.protocol.names import split_graph_id
from tidegraph.sim.checks.judged import JudgedScheduler
from tidegraph.sim.model.timeline import check


def audit_views(scheduler: JudgedScheduler) -> None:
    core, ledgers, witness = scheduler.core, scheduler.ledgers, scheduler.witness
    status = views.status(core)
    shown = {view.worker: view.assigned for view in status.workers}
    true = {worker: len(ledger.runs) for worker, ledger in ledgers.items()}
    check(shown == true, "the status miscounts workers' runs:", shown, true)
    for worker in status.workers:
        told = witness.statuses.get(worker.worker, Status.ACTIVE).name.lower()
        fitting = [told, "late"] * (worker.worker not in witness.unlinked)
        fitting += ["isolated"] * witness.may_be_isolated(worker.worker)
        fitting += ["blind"] * witness.may_be_blind(worker.worker)
        fitting += ["unsteady"] * witness.may_be_unsteady(worker.worker)
        fitting += ["slow"] * (worker.worker in witness.trickling)
        fitting += ["silent"] * (not witness.is_answering(worker.worker))
        check(worker.state in fitting, "the status misdescribes a worker:", worker)

    assigned = Counter(graph for ledger in ledgers.values() for graph in ledger.runs.values())
    for view in status.graphs:
        history = witness.histories[view.graph]
        user = scheduler.clients[split_graph_id(view.graph)[0]].user
        tasks = len(history.job.plan.inputs)
        right = (view.user, view.tasks, view.assigned) == (user, tasks, assigned[view.graph])
        right &= view.state != "done" or not history.outputs_left
        right &= view.done + view.assigned + view.ready <= tasks
        check(right, "the status misdescribes a graph:", view)
        check(views.owner(core, view.graph) == user, "the wrong owner for", view)
        progress = views.progress(core, view.graph)
        check(progress and progress.done == view.done, "progress and status differ on", view)
        task = scheduler.world.steps % tasks
        if (why := views.explain(core, view.graph, task)) and why.workers:
            check(why.assignment == history.assignments[task][-1], "a wrong explanation:", why)
