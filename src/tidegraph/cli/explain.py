"""``tidegraph why``: find the task, on a cluster or in logs, and print its story."""

from collections.abc import Sequence
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

import click

from tidegraph.cli.messages import printable
from tidegraph.cli.remote import Conversation, Refused, converse
from tidegraph.cli.settings import Job
from tidegraph.eventlog.keys import KeyNames
from tidegraph.eventlog.reader import find_logs
from tidegraph.eventlog.story import latest_story, title
from tidegraph.protocol import wire
from tidegraph.protocol.job_ids import format_job_id
from tidegraph.protocol.reports import Explanation
from tidegraph.protocol.views import TaskView


class _Live(NamedTuple):
    view: TaskView
    names: KeyNames


def from_logs(folders: Sequence[Path], key: str, job: Job | None) -> None:
    logs, graphs = find_logs(*folders), None
    if job is not None:
        graphs = {(log.origin, job.graph) for log in logs if job.origin in (None, log.origin)}
    story = latest_story(logs, key, graphs)
    _print_story(story.explanation)
    if story.state is not None:
        _print_state("Where the log ends", story.state, story.subject.names)


def from_cluster(cluster_file: Path, key: str, job: Job | None, brief: bool) -> None:
    async def talk(scheduler: Conversation) -> None:
        live = None
        if job is None or job.origin in (None, scheduler.origin):
            live = await _find_live(scheduler, key, job.graph if job else None)
        if live is not None:
            await _tell_live(scheduler, live, brief)
        elif brief:
            raise click.ClickException(f"no graph now on the cluster has the key {key}")
        else:
            _print_story(await scheduler.ask(wire.AskStory, key, str(job or "")))

    converse(cluster_file, talk)


async def _find_live(scheduler: Conversation, key: str, wanted: int | None) -> _Live | None:
    report = await scheduler.status()
    for graph in sorted(report.cluster.graphs, key=lambda graph: graph.age):
        if wanted not in (None, graph.graph):
            continue
        names = KeyNames()
        try:
            listing: wire.KeyBlobs = await scheduler.ask(wire.AskKeyBlobs, graph.graph)
            for blob in listing.blobs:
                names.add(blob, await scheduler.blob(graph.graph, blob))
            if (task := names.find(key)) is not None:
                return _Live(await scheduler.ask(wire.AskWhy, graph.graph, task), names)
        except Refused:  # it has just ended
            continue
    return None


async def _tell_live(scheduler: Conversation, live: _Live, brief: bool) -> None:
    job, task = format_job_id(scheduler.origin, live.view.graph), live.view.task
    story = Explanation("", [], [])
    try:
        story = story if brief else await scheduler.ask(wire.AskStory, f"#{task}", job)
    except Refused as reason:
        story.notes.append(str(reason))
    story.title = title(job, task, live.names)
    _print_story(story)
    _print_state("Now", live.view, live.names)


def _print_story(story: Explanation) -> None:
    click.secho(printable(story.title), bold=True)
    width = max((len(where) for _, where, _ in story.events), default=0)
    for wall, where, what in story.events:
        time = datetime.fromtimestamp(wall).isoformat(" ", "milliseconds")
        click.echo(printable(f"  {time}  {where:{width}}  {what}"))
    for note in story.notes:
        click.echo(printable(f"Note: {note}"))


def _print_state(when: str, view: TaskView, names: KeyNames) -> None:
    on = f" (worker {', '.join(map(str, view.workers))})" if view.workers else ""
    click.secho(f"{when}: {view.reason}{on}.", bold=True)
    for task in view.waiting_for:
        click.echo(f"  waits for {names.key(task)!r}")
