"""``tidegraph why``: find the task, on a cluster or in logs, and print its story."""

import os
from collections.abc import Sequence
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

import click

from tidegraph.cli.remote import Conversation, Refused, converse
from tidegraph.cli.settings import Job
from tidegraph.eventlog.frames import LogError
from tidegraph.eventlog.keys import KeyNames
from tidegraph.eventlog.reader import Log, find_logs
from tidegraph.eventlog.story import Story, Subject, find_subjects, tell
from tidegraph.protocol import wire
from tidegraph.protocol.views import TaskView


class _Live(NamedTuple):
    view: TaskView
    names: KeyNames


def from_logs(folders: Sequence[Path], key: str, job: Job | None) -> None:
    epoch, graph = job or (None, None)
    logs = [log for log in find_logs(*folders) if epoch in (None, log.epoch)]
    subject, story = _latest_story(logs, key, graph)
    _print_story(subject, story)
    if story.state is not None:
        _print_state("Where the log ends", story.state, subject.names)


def from_cluster(cluster_file: Path, key: str, job: Job | None, brief: bool) -> None:
    graph = job.graph if job else None
    driver, live = converse(cluster_file, lambda scheduler: _ask(scheduler, key, graph))
    if job:
        job.require_epoch(driver.epoch)
    logs = []
    if not brief and driver.log_dir and os.access(driver.log_dir, os.R_OK | os.X_OK):
        logs = [log for log in _logs_if_any(Path(driver.log_dir)) if log.epoch == driver.epoch]
    if logs and not logs[0].worker:
        if live is None:  # its graph has ended, if it ever existed
            _print_story(*_latest_story(logs, key, graph))
        else:
            subject = Subject(logs[0], live.view.graph, live.view.task, live.names)
            _print_story(subject, tell(logs, subject))
    elif live is None:
        raise click.ClickException(f"no graph now on the cluster has the key {key}")
    else:
        _print_title(live.view.graph, live.view.task, live.names)
    if live is not None:
        _print_state("Now", live.view, live.names)


async def _ask(
    scheduler: Conversation, key: str, wanted: int | None
) -> tuple[wire.DriverView, _Live | None]:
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
                view = await scheduler.ask(wire.AskWhy, graph.graph, task)
                return report.driver, _Live(view, names)
        except Refused:  # it is somebody else's, or has just ended
            if wanted is not None:
                raise
    return report.driver, None


def _logs_if_any(folder: Path) -> list[Log]:
    try:
        return find_logs(folder)
    except LogError:
        return []


def _latest_story(logs: list[Log], key: str, graph: int | None) -> tuple[Subject, Story]:
    subjects = find_subjects(logs, key, graph)
    if not subjects:
        which = "no graph in the scheduler's log has" if graph is None else f"graph {graph} lacks"
        raise click.ClickException(f"{which} the key {key}")
    *others, subject = subjects
    story = tell(logs, subject)
    if others and graph is None:
        recent = ", ".join(str(other.graph) for other in others[-5:])
        story.notes.append(f"{len(others)} earlier graphs have this key; try --job {recent}")
    return subject, story


def _print_title(graph: int, task: int, names: KeyNames) -> None:
    click.secho(f"{names.key(task)!r} is task {task} of graph {graph}.", bold=True)


def _print_story(subject: Subject, story: Story) -> None:
    _print_title(subject.graph, subject.task, subject.names)
    width = max((len(event.where) for event in story.events), default=0)
    for wall, where, what in story.events:
        time = datetime.fromtimestamp(wall).isoformat(" ", "milliseconds")
        click.echo(f"  {time}  {where:{width}}  {what}")
    for note in story.notes:
        click.echo(f"Note: {note}")


def _print_state(when: str, view: TaskView, names: KeyNames) -> None:
    on = f" (worker {', '.join(map(str, view.workers))})" if view.workers else ""
    click.secho(f"{when}: {view.reason}{on}.", bold=True)
    for task in view.waiting_for:
        click.echo(f"  waits for {names.key(task)!r}")
