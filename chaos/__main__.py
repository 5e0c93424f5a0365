"""``python -m chaos run`` makes a history and checks it; ``python -m chaos check`` only checks."""

import asyncio
import resource
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import click
import uvloop

from chaos import history
from chaos.checks import judge
from chaos.checks.logs import audit_all
from chaos.run import Options, Run

_PATH = click.Path(path_type=Path, resolve_path=True)
_EXISTING = click.Path(exists=True, path_type=Path, resolve_path=True)


@click.group(context_settings={"show_default": True})
def main() -> None:
    """Test Tidegraph's promises on real processes under faults."""


@main.command()
@click.option("--seconds", default=1800.0, help="The least time to run for.")
@click.option("--faults", default=500, help="The fewest faults to inject.")
@click.option("--restarts", default=20, help="The fewest of those that kill the scheduler.")
@click.option("--seed", default=1)
@click.option("--clients", default=8, help="Processes, each with several threads.")
@click.option("--large-clients", default=2, help="Further ones, with graphs of 100,000 tasks.")
@click.option("--analysis-clients", default=0, help="Further ones, with exchanges and writers.")
@click.option("--script-clients", default=0, help="Further ones, with futures and detached jobs.")
@click.option("--heavy-clients", default=0, help="Further ones, with graphs that hold much.")
@click.option("--outages", is_flag=True, help="End the scheduler in many ways, and harm its state.")
@click.option("--storage", is_flag=True, help="Keep checkpoints in a folder, and damage them.")
@click.option("--workers", default=20)
@click.option("--folder", type=_PATH, help="A new folder for the history and the logs, to keep.")
@click.option("--cluster-file", type=_EXISTING, help="Only load this cluster; `check` later.")
@click.option("--shared-folder", is_flag=True, help="That cluster's tasks can write to --folder.")
def run(folder: Path | None, shared_folder: bool, **given: Any) -> None:
    """Run clients under faults, and check what they saw."""
    owned, keep = given["cluster_file"] is None, folder is not None
    if folder is None:
        folder = Path(tempfile.mkdtemp(prefix="tidegraph-chaos-"))
    else:
        folder.mkdir(parents=True)
    click.echo(f"Recording in {folder}")
    began = time.monotonic()
    uvloop.run(_until_terminated(Run(Options(folder, writers=owned or shared_folder, **given))))
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    cores = sum(usage.ru_utime + usage.ru_stime for usage in usages) / (time.monotonic() - began)
    click.echo(f"Used {cores:.1f} cores, not counting executors that died with their workers.")
    if not owned:
        click.echo(f"Now: python -m chaos check {folder} --faults-file FILE --logs FOLDER")
    elif not _check(folder, None, [folder / "logs"], 4):
        sys.exit(f"The history and the logs are in {folder}")
    elif not keep:
        shutil.rmtree(folder)


@main.command()
@click.argument("folder", type=_EXISTING)
@click.option("--faults-file", type=_EXISTING, help="Others' faults: START [END [KIND]] a line.")
@click.option("--logs", type=_EXISTING, multiple=True, help="[default: FOLDER/logs]")
@click.option("--jobs", default=4, help="Processes that replay logs.")
def check(folder: Path, faults_file: Path | None, logs: tuple[Path, ...], jobs: int) -> None:
    """Judge a recorded run."""
    sys.exit(not _check(folder, faults_file, list(logs) or [folder / "logs"], jobs))


async def _until_terminated(run: Run) -> None:
    going = asyncio.create_task(run.go())
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, going.cancel)
    await going


def _check(folder: Path, faults_file: Path | None, logs: list[Path], jobs: int) -> bool:
    events = history.Reader(folder / history.FILE).more()
    if faults_file is not None:
        events += history.read_faults(faults_file)
    verdict = judge(events, audit_all(logs, jobs))
    (folder / "verdict.txt").write_text(verdict.text(most=None))
    click.echo(verdict.text(most=8))
    return verdict.passed


if __name__ == "__main__":
    main()
