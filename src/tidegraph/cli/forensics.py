"""Commands that explain what happened: ``why``, ``replay`` and ``timeline``."""

import os
from pathlib import Path
from typing import BinaryIO, cast

import click

from tidegraph.cli.paths import FILE
from tidegraph.cli.settings import Command, Job, cluster_file, job, setting

_LOG_DIR = click.Path(exists=True, file_okay=False, path_type=Path)


@click.command(cls=Command)
@click.argument("key")
@click.argument("log_dirs", metavar="[LOG_DIR]...", nargs=-1, type=_LOG_DIR)
@click.option("--log-dir", "more_dirs", multiple=True, type=_LOG_DIR, help="The same as LOG_DIR.")
@click.option("--job", type=job, help="A job's id.  [default: the latest with KEY]")
@click.option("--brief", is_flag=True, help="Only say how things are now, and read no logs.")
@cluster_file
def why(
    key: str,
    log_dirs: tuple[Path, ...],
    more_dirs: tuple[Path, ...],
    job: Job | None,
    brief: bool,
    cluster_file: Path,
) -> None:
    """Tell where a task ran, what was lost, and what it waits for now.

    KEY is a string, a tuple as Python writes it, such as "('sum-1f3a', 0, 2)", or #N for the
    graph's N-th task. With no LOG_DIR the running scheduler is asked, and reads its logs for you,
    also if the job has ended. An analyst is told only of their own jobs.
    """
    from tidegraph.cli import explain

    if folders := log_dirs + more_dirs:
        explain.from_logs(folders, key, job)
    else:
        explain.from_cluster(cluster_file, key, job, brief)


@click.command(cls=Command)
@click.argument("log_dirs", metavar="LOG_DIR...", nargs=-1, required=True, type=_LOG_DIR)
@click.option("--from-snapshots", is_flag=True, help="Start every segment from its own snapshot.")
@setting("--jobs", type=click.IntRange(1), help="Processes to use.  [default: one a core]")
def replay(log_dirs: tuple[Path, ...], from_snapshots: bool, jobs: int | None) -> None:
    """Check that the cores, given what was logged, decide exactly as they did.

    A log is only data. Its author can mislead you, but cannot run code.
    """
    from tidegraph.eventlog.reader import find_logs
    from tidegraph.eventlog.replay import check_afresh

    logs = find_logs(*log_dirs, of_files_too=True)
    steps = failed = 0
    for verdict in check_afresh(logs, jobs or len(os.sched_getaffinity(0)), from_snapshots):
        steps += verdict.steps
        failed += bool(verdict.error)
        outcome = f", then FAILED: {verdict.error}" if verdict.error else ""
        click.echo(f"{verdict.log.path.name}: {verdict.steps:,} steps identical{outcome}")
        for note in verdict.notes:
            click.echo(f"    {note}")
    if failed:
        raise click.ClickException(f"{failed} of {len(logs)} logs did not replay")
    click.echo(f"All {len(logs)} logs replay to identical instructions, over {steps:,} steps.")


@click.command(cls=Command)
@click.argument("log_dirs", metavar="LOG_DIR...", nargs=-1, required=True, type=_LOG_DIR)
@click.option("--job", type=job, help="A job's id.  [default: the latest]")
@click.option(
    "--output", "-o", type=FILE, default="timeline.json", show_default=True, help="May end in .gz."
)
def timeline(log_dirs: tuple[Path, ...], job: Job | None, output: Path) -> None:
    """Export a graph's run as a trace to open in Perfetto."""
    import gzip

    from tidegraph.eventlog.keys import saved_names
    from tidegraph.eventlog.layout import SCHEDULER
    from tidegraph.eventlog.reader import find_logs
    from tidegraph.eventlog.timeline import Timeline
    from tidegraph.protocol.job_ids import format_job_id

    origin, graph = job or (None, None)
    logs = [log for log in find_logs(*log_dirs) if origin in (None, log.origin)]
    for log in reversed(logs):
        if log.kind == SCHEDULER and (
            graphs := saved_names(log, None if job is None else {job.graph})
        ):
            break
    else:
        wanted = "any graph" if graph is None else f"graph {graph}"
        raise click.ClickException(f"no scheduler's log there has {wanted}")
    graph, names = graphs.popitem()
    drawing = Timeline(logs, log, graph, names)
    with gzip.open(output, "wb", 1) if output.suffix == ".gz" else output.open("wb") as file:
        drawing.write(cast(BinaryIO, file))
    for note in drawing.notes:
        click.echo(f"Note: {note}")
    click.echo(
        f"Wrote {drawing.runs:,} runs of job {format_job_id(log.origin, graph)} to {output}."
    )
