"""Tell what happened to one task, from the logs of the scheduler and of the workers it touched.

Logs hold stimuli only, so both are replayed to get the decisions too. The story is made from
the protocol's messages alone; only its last line, the task's present state, asks the core.
"""

from collections.abc import Hashable, Iterator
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
from tidegraph.protocol.views import TaskView


class Subject(NamedTuple):
    scheduler: Log
    graph: int
    task: int
    names: KeyNames


class Event(NamedTuple):
    wall: float  # Unix time on the machine that logged it
    where: str
    what: str


@dataclass
class Story:
    key: Hashable
    events: list[Event] = field(default_factory=list)
    state: TaskView | None = None  # where the log ends, unless the graph had ended by then
    notes: list[str] = field(default_factory=list)


def find_subjects(logs: list[Log], key: str, graph: int | None = None) -> list[Subject]:
    """Every task in these logs that has this key, oldest graph first."""
    subjects = []
    for log in logs:
        if log.kind == SCHEDULER:
            graphs = saved_names(log, graph)
            if graph is not None:
                graphs.setdefault(graph, KeyNames())
            for candidate, names in graphs.items():
                if (task := names.find(key)) is not None:
                    subjects.append(Subject(log, candidate, task, names))
    return subjects


def tell(logs: list[Log], subject: Subject) -> Story:
    scheduler, graph, task, names = subject
    story = Story(names.key(task))
    teller = SchedulerStory(graph, task, names)
    replay = replay_graph(scheduler, graph)
    for wall, what in _narrate(replay, teller, story):
        story.events.append(Event(wall, SCHEDULER, what))
    if not teller.over and replay.core is not None:
        story.state = views.explain(replay.core, graph, task)

    workers = {log.worker: log for log in logs if log.epoch == scheduler.epoch}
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
