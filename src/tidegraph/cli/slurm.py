"""``tidegraph slurm``: run workers as batch jobs."""

import contextlib
import signal
import threading
from pathlib import Path
from typing import Any

import click

from tidegraph.cli.paths import expanded
from tidegraph.cli.serve import guards_in_file
from tidegraph.cli.settings import (
    Arguments,
    Command,
    cluster_file,
    positive_seconds,
    seconds,
    setting,
    size,
)


@click.command(cls=Command)
@cluster_file
@setting("--min-jobs", type=click.IntRange(0), default=0, help="Kept even with nothing to do.")
@setting("--max-jobs", type=click.IntRange(1), default=10, help="Besides any on their way out.")
@setting("--count", type=click.IntRange(1), default=1, help="How many workers each job runs.")
@setting("--slots", type=click.IntRange(1), default=1, help="Tasks that a worker runs at once.")
@setting("--memory-limit", type=size, default="4GB", help="For each worker.")
@setting("--walltime", default="4:00:00", help="For each job, as sbatch --time takes it.")
@setting(
    "--drain-grace",
    type=seconds,
    default="30",
    help="How long workers may take to hand over, before the walltime or on preemption.",
)
@setting("--partition", help="[default: the site's]")
@setting("--account", help="[default: the user's]")
@setting("--sbatch-options", cls=Arguments, help="More arguments for sbatch, in one string.")
@setting("--worker-options", cls=Arguments, help="More arguments for tidegraph worker.")
@setting("--setup", help="Shell commands that each job runs first.")
@setting(
    "--python",
    type=expanded,
    metavar="PATH",
    help="The interpreter on the nodes.  [default: this one]",
)
@setting(
    "--target-seconds",
    type=positive_seconds,
    default="60",
    help="Ask for enough jobs to finish the queued work in about this long.",
)
@setting(
    "--idle-seconds",
    type=seconds,
    default="120",
    help="How long a job must have been surplus before it is given back.",
)
@setting("--poll-seconds", type=positive_seconds, default="10", help="How often to run squeue.")
@click.option("--print-script", is_flag=True, help="Show the batch script, and submit nothing.")
def slurm(cluster_file: Path, print_script: bool, **options: Any) -> None:
    """Run workers as Slurm jobs, as many as the queue calls for.

    The scheduler must be running, and the nodes must be able to read the worker's file that it
    keeps in the folder CLUSTER_FILE.private.
    Workers are given the settings file's data, read-only and hide.
    Interrupting this cancels the jobs.
    """
    from dataclasses import fields

    from tidegraph.deploy import SlurmJob, SlurmWorkers

    guards = [f"--{name}={text}" for name, texts in guards_in_file().items() for text in texts]
    options["worker_options"] = *guards, *options["worker_options"]
    given = {name: value for name, value in options.items() if value is not None}
    shape = {f.name: given.pop(f.name) for f in fields(SlurmJob) if f.name in given}
    try:
        job = SlurmJob(**shape)
        if print_script:
            click.echo(job.script(cluster_file), nl=False)
            return
        workers = SlurmWorkers(cluster_file, job, **given)
    except ValueError as error:
        raise click.UsageError(str(error)) from None
    with workers, contextlib.suppress(KeyboardInterrupt):
        for number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(number, signal.default_int_handler)
        threading.Event().wait()
