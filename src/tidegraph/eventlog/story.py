"""Tell what happened to one task, from the logs of the scheduler and of the workers it touched.

Logs hold stimuli only, so both are replayed to get the decisions too. The story is made from
the protocol's messages alone; only its last line, the task's present state, asks the core.
"""

from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from tidegraph.core.scheduler import views
from tidegraph.eventlog.frames import LogError
from tidegraph.eventlog.keys import KeyNames, saved_names
from tidegraph.eventlog.layout import SCHEDULER
from tidegraph.eventlog.reader import Log
from tidegraph.eventlog.replay import Replay, replay_graph
from tidegraph.eventlog.story_of_scheduler import SchedulerStory
from tidegraph.eventlog.story_of_worker import WorkerStory
from tidegraph.protocol.job_ids import format_job_id
from tidegraph.protocol.reports import Explanation
from tidegraph.protocol.views import TaskView


class Subject(NamedTuple):
    scheduler: Log
    graph: int
    task: int
    names: KeyNames

    @property
    def job(self) -> str:
        return format_job_id(self.scheduler.origin, self.graph)


class Event(NamedTuple):
    wall: float  # Unix time on the machine that logged it
    where: str
    what: str


@dataclass
class Story:
    subject: Subject
    events: list[Event] = field(default_factory=list)
    state: TaskView | None = None  # where the log ends, unless the graph had ended by then
    notes: list[str] = field(default_factory=list)

    @property
    def explanation(self) -> Explanation:
        _, _, task, names = self.subject
        return Explanation(title(self.subject.job, task, names), list(self.events), self.notes)


def title(job: str, task: int, names: KeyNames) -> str:
    return f"{names.key(task)!r} is task {task} of job {job}."


def latest_story(logs: list[Log], key: str, graphs: Collection[tuple[int, int]] | None) -> Story:
    """Of the latest task with this key, among these origins and graphs or else among all."""
    subjects = _find_subjects(logs, key, graphs)
    if not subjects:
        raise LogError(
            f"no job that was searched has the key {key}, as far back as the log goes. "
            "Give the whole key or, if Dask fused the task, the one in the note under its error"
        )
    *others, subject = subjects
    story = _tell(logs, subject)
    if others:
        recent = ", ".join(other.job for other in others[-5:])
        story.notes.append(f"{len(others)} earlier graphs have this key; try --job {recent}")
    return story


def _find_subjects(
    logs: list[Log], key: str, graphs: Collection[tuple[int, int]] | None
) -> list[Subject]:
    """Oldest graph first, each with the last log that has it."""
    subjects: dict[tuple[int, int], Subject] = {}
    for log in logs:
        wanted = None if graphs is None else {g for origin, g in graphs if origin == log.origin}
        if log.kind == SCHEDULER and wanted != set():
            found = saved_names(log, wanted)
            if graphs is not None and len(graphs) == 1 and wanted:  # its tasks still have numbers
                found.setdefault(min(wanted), KeyNames())
            for graph, names in found.items():
                if (task := names.find(key)) is not None:
                    subjects[log.origin, graph] = Subject(log, graph, task, names)
    return list(subjects.values())


def _tell(logs: list[Log], subject: Subject) -> Story:
    scheduler, graph, task, names = subject
    story = Story(subject)
    teller = SchedulerStory(graph, task, names)
    for replay in replay_graph(logs, scheduler, graph):
        for wall, what in _narrate(replay, teller, story):
            story.events.append(Event(wall, SCHEDULER, what))
        if teller.over:
            break
    if not teller.over and replay.core is not None:
        story.state = views.explain(replay.core, graph, task)

    workers = {log.worker: log for log in logs if log.epoch == scheduler.origin}
    for worker in sorted(teller.workers):
        if worker not in workers:
            story.notes.append(f"the log of worker {worker} is not here")
            continue
        local = WorkerStory(teller.runs, teller.inputs)
        for wall, what in _narrate(Replay(workers[worker]), local, story):
            story.events.append(Event(wall, f"worker {worker}", what))
    story.events.sort(key=lambda event: event.wall)
    return story


def _narrate(
    replay: Replay, teller: SchedulerStory | WorkerStory, story: Story
) -> Iterator[tuple[float, str]]:
    """A damaged log still tells its story as far as the damage."""
    try:
        for step, wall, instructions in replay:
            for record in (*step.stimuli, *instructions):
                for what in teller.hear(record):
                    yield wall, what
            if teller.over:
                break
    except (LogError, FileNotFoundError) as error:
        replay.core = None
        story.notes.append(f"the story stops early: {error}")
    story.notes += [f"{replay.log.path.name}: {note}" for note in replay.notes]
