"""Promise 1: an answer equals some serial run."""

from collections.abc import Iterable

from tidegraph.protocol.names import NONE_SIZE
from tidegraph.sim.model.plans import Datum, Job, Plan
from tidegraph.sim.model.timeline import check

Choices = dict[tuple[Plan, int], int]


class Oracle:
    def __init__(self) -> None:
        self._settled: Choices = {}  # of persisted graphs, once an importer's answer showed them
        self._lent: Choices = {}  # of persisted graphs, as any importer has been given them
        self._lent_from: set[Datum] = set()
        self._serial: dict[Plan, list[int]] = {}  # of plans that have no randomness

    def check_run(self, job: Job, outputs: list[Datum | None], final: bool = False) -> None:
        """These outputs and the last writes must fit one choice of value for each random task."""
        plan = job.plan
        tasks = sorted(plan.outputs)
        check(len(outputs) == len(tasks), "the wrong number of outputs for", plan)
        check(job.written.keys() == plan.writes, "an answer before every write of", plan)
        seen = [*filter(None, outputs), *job.written.values()]
        choices = dict(self._settled)
        if plan.is_random():
            _gather_choices(seen, choices, set(), "an answer mixes")
        serial = self._run_serially(plan, choices)
        for task, output in zip(tasks, outputs, strict=True):
            expected = None if plan.sizes[task] == NONE_SIZE else serial[task]
            found = output.content if output else None
            check(found == expected, "a wrong answer for task", task, plan)
        for task, write in job.written.items():
            check(write.content == serial[task], "a wrong last write by task", task, plan)
        if final:
            self._settled.update({k: v for k, v in choices.items() if k[0] is not plan})

    def check_remains(self, job: Job, outputs: list[Datum | None]) -> None:
        """What is left of a persisted graph is just what its user was first given."""
        plan, serial = job.plan, self._run_serially(job.plan, self._lent)
        tasks = sorted(plan.outputs - job.dropped.keys())
        expected = [None if plan.sizes[task] == NONE_SIZE else serial[task] for task in tasks]
        check([x and x.content for x in outputs] == expected, "wrong outputs are left of", plan)
        behind: set[Datum] = set()
        _gather_choices(filter(None, outputs), {}, behind, "what is left mixes")
        spoilt = job.dropped.keys() | job.reinstated
        for task in reversed(range(len(plan.inputs))):
            spoilt.update(plan.inputs[task] * (task in spoilt))
        for task in {x.task for x in behind if x.plan is plan} & (job.written.keys() - spoilt):
            check(job.written[task].content == serial[task], "a receipt for another file:", task)

    def check_loan(self, output: Datum) -> None:
        """All that is ever read from persisted graphs must fit one run, whoever reads it.

        An importer that is given a mixture often fails for some other reason before it answers.
        """
        if output.size != NONE_SIZE and output.plan.is_random():
            _gather_choices([output], self._lent, self._lent_from, "what is imported mixes")

    def loans(self) -> tuple[Choices, set[Datum]]:
        return dict(self._lent), set(self._lent_from)

    def undo_loans(self, earlier: tuple[Choices, set[Datum]]) -> None:
        """The runs that were given the later ones have been undone by a restart."""
        self._lent, self._lent_from = earlier

    def _run_serially(self, plan: Plan, choices: Choices) -> list[int]:
        if plan in self._serial:
            return self._serial[plan]
        sources = {source: self._run_serially(source, choices) for source in plan.sources()}
        contents: list[int] = []
        sizes = plan.sizes
        for task, inputs in enumerate(plan.inputs):
            if task in plan.imports:
                source, output = plan.imports[task]
                contents.append(sources[source][output])
            else:
                arguments = [contents[x] for x in inputs if sizes[x] != NONE_SIZE]
                contents.append(plan.content(task, choices.get((plan, task), 0), arguments))
        if not plan.is_random():
            self._serial[plan] = contents
        return contents


def _gather_choices(
    seen: Iterable[Datum], choices: Choices, visited: set[Datum], what: str
) -> None:
    """Add what each random task drew on the way to these values. It may have drawn only once."""
    pending = list(seen)
    while pending:
        datum = pending.pop()
        if datum not in visited:
            visited.add(datum)
            pending += datum.inputs
            if datum.choice:
                key = datum.plan, datum.task
                same = choices.setdefault(key, datum.choice) == datum.choice
                check(same, f"{what} two values of the random task", key)
