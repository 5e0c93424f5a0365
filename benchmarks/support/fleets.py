"""What the commands for a cluster of many machines share: options, records and connecting."""

# mypy: allow-untyped-calls

import gc
import json
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import click

from benchmarks.support import options
from benchmarks.support.report import Row
from benchmarks.support.trials import Get
from tidegraph import Client, SchedulerUnavailable

_STRAGGLER_SECONDS = 10
_TOO_LONG_TO_PRINT = ("timeline", "deaths", "census", "silences", "analyses")


def fleet_command(function: Callable[..., None]) -> click.Command:
    for option in (
        click.option("--record", type=Path, required=True, help="The file to append to."),
        click.option("--note", "notes", multiple=True, metavar="KEY=VALUE", help="To record too."),
        options.one("--workers", int, "800", "Wait for this many."),
        options.cluster_file,
        options.timeout(),
        options.seed,
    ):
        function = option(function)
    name = function.__name__.replace("_", "-")
    return click.command(name, context_settings={"show_default": True})(function)


@contextmanager
def recording(file: Path, notes: tuple[str, ...], **known: object) -> Iterator[Row]:
    row: Row = {"engine": "tidegraph", "fault": "none", **known, "seconds": None, "correct": False}
    for key, _, value in (note.partition("=") for note in notes):
        row[key] = int(value) if value.isdigit() and key != "commit" else value
    try:
        yield row
        row["correct"] = None if row.get("checked_against") == "nothing" else True
    except Exception as error:
        row["error"] = f"{type(error).__name__}: {error}"[:300]
        raise
    finally:
        if "silences" in row and "deaths" in row:
            hosts = [address.rpartition(":")[0] for _, address, _ in row["deaths"]]
            row["healthy_given_up"] = sum(host not in row["silences"] for host in hosts)
            row["silent_machines"] = len(row["silences"])
        if received := row.get("counters", {}).get("bytes_received"):
            relayed = row["counters"].get("bytes_relayed", 0)
            row["relayed_share"] = relayed / (relayed + received)
        with file.open("a") as lines:
            lines.write(json.dumps(row) + "\n")
        click.echo({key: value for key, value in row.items() if key not in _TOO_LONG_TO_PRINT})


census_port = click.option(
    "--census", "port", type=int, help="The port to which each fleet-machine reports."
)


def dask_options(function: options.F) -> options.F:
    address = click.option("--dask", metavar="ADDRESS", help="Use this Dask scheduler instead.")
    tls = click.option("--tls", metavar="FILE", help="Dask's self-signed certificate and its key.")
    return address(tls(function))


def _count_workers(cluster_file: str) -> int:
    """A crowd that is joining can keep the scheduler from answering in time."""
    time.sleep(0.25)
    try:
        with Client(cluster_file, progress=False) as client:
            return len(client.status().cluster.workers)
    except SchedulerUnavailable:
        return 0


def _await_stragglers(cluster_file: str, workers: int) -> int:
    """Of very many machines a few may never start, so nine tenths are enough after a while."""
    while (count := _count_workers(cluster_file)) < 0.9 * workers:
        pass
    end = time.monotonic() + _STRAGGLER_SECONDS
    while count < workers and time.monotonic() < end:
        count = max(count, _count_workers(cluster_file))
    return count


@contextmanager
def join(
    cluster_file: str, dask: str | None, tls: str | None, workers: int, row: Row
) -> Iterator[Get]:
    """Connect, wait for the workers, and be Dask's default scheduler. ``row`` is told which."""
    if not dask:
        row["workers"] = _await_stragglers(cluster_file, workers)
        with Client(cluster_file, progress=False) as ours:
            yield ours.get
        return
    import distributed

    from benchmarks.support.dask_cluster import security

    row |= {"engine": "dask", "tls": bool(tls)}
    with distributed.Client(dask, timeout=60, security=security(tls)) as client:
        client.wait_for_workers(workers)
        gc.disable()
        client.run_on_scheduler(gc.disable)
        yield client.get
