"""Commands that ask a running cluster about itself and its jobs, or give it orders."""

from pathlib import Path
from typing import TYPE_CHECKING

import click

from tidegraph.cli.messages import printable
from tidegraph.cli.paths import FILE
from tidegraph.cli.settings import Command, Job, cluster_file, job, seconds, setting

if TYPE_CHECKING:
    from tidegraph.protocol.reports import History


@click.command(cls=Command)
@click.option("--json", "as_json", is_flag=True, help="Everything, for a program to read.")
@click.option("--all", "everything", is_flag=True, help="Every row, however many there are.")
@cluster_file
def status(as_json: bool, everything: bool, cluster_file: Path) -> None:
    """Show the graphs, running tasks, users and workers. An analyst sees only their own tasks."""
    import msgspec

    from tidegraph.cli.remote import Conversation, converse
    from tidegraph.cli.tables import ROWS, TaskKeys, print_status
    from tidegraph.protocol.job_ids import format_job_id
    from tidegraph.protocol.wire import StatusReport

    async def talk(scheduler: Conversation) -> tuple[StatusReport, TaskKeys]:
        report = await scheduler.status()
        shown = report.cluster.running[: None if everything or as_json else ROWS]
        return report, await scheduler.keys([(run.graph, run.task) for run in shown])

    report, keys = converse(cluster_file, talk)
    if as_json:
        document = msgspec.to_builtins(report.cluster) | {
            "scheduler": msgspec.structs.asdict(report.driver)
        }
        for entry in document["graphs"] + document["failed"] + document["running"]:
            entry["job"] = format_job_id(report.driver.origin, entry["graph"])
        for run in document["running"]:
            run["key"] = keys.get((run["graph"], run["task"]))
        _print_json(document)
    else:
        print_status(report, keys, everything)


@click.command(cls=Command)
@click.option("--last", type=click.IntRange(1, 1000), default=20, help="How many.  [default: 20]")
@click.option("--json", "as_json", is_flag=True, help="For a program to read.")
@cluster_file
def jobs(last: int, as_json: bool, cluster_file: Path) -> None:
    """List the latest jobs, running or ended, and what limited them. An analyst sees their own."""
    from tidegraph.cli.tables import print_jobs

    (_print_json if as_json else print_jobs)(_history(cluster_file, last).jobs)


@click.command(cls=Command)
@click.argument("wanted", metavar="JOB", type=job)
@click.option("--output", "-o", type=FILE, help="[default: report-JOB.html]")
@cluster_file
def report(wanted: Job, output: Path | None, cluster_file: Path) -> None:
    """Say what limited a job, running or ended, and write its page as one HTML file."""
    from tidegraph.cli.remote import converse
    from tidegraph.client.report import write_report
    from tidegraph.protocol.wire import AskReport

    found = converse(cluster_file, lambda scheduler: scheduler.ask(AskReport, str(wanted)))
    click.echo(write_report(found, output))


@click.command(cls=Command)
@click.option("--json", "as_json", is_flag=True, help="For a program to read.")
@cluster_file
def usage(as_json: bool, cluster_file: Path) -> None:
    """Show jobs and slot time by day and user. An analyst sees only their own."""
    from tidegraph.cli.tables import print_usage

    (_print_json if as_json else print_usage)(_history(cluster_file, 0).usage)


def _history(cluster_file: Path, last: int) -> "History":
    from tidegraph.cli.remote import converse
    from tidegraph.protocol.wire import AskHistory

    history: History = converse(cluster_file, lambda scheduler: scheduler.ask(AskHistory, last))
    if history.warning:
        click.echo(history.warning, err=True)
    return history


def _print_json(document: object) -> None:
    import msgspec

    click.echo(msgspec.json.format(msgspec.json.encode(document)))


@click.command(cls=Command)
@click.option("--token", "part", flag_value="token", help="Only the token, as for Prometheus.")
@click.option("--certificate", "part", flag_value="certificate", help="Only the certificate.")
@cluster_file
def dashboard(part: str | None, cluster_file: Path) -> None:
    """Print your own link to the dashboard.

    Whoever has the link can see what you can, but can run, cancel and change nothing.
    """
    from tidegraph.cli.remote import Conversation, converse
    from tidegraph.net.auth.clusterfile import ClusterFile
    from tidegraph.net.auth.credentials import http_token
    from tidegraph.net.auth.tls import Certificate

    driver = converse(cluster_file, Conversation.status).driver
    if not driver.dashboard:
        raise click.ClickException("the scheduler was started without --http HOST:PORT")
    credential = ClusterFile.read(cluster_file).credential
    token, pem = http_token(credential.principal, credential.key), driver.dashboard_certificate
    if part == "token":
        click.echo(token)
    elif part == "certificate":
        if not pem:
            raise click.ClickException(f"{driver.dashboard} is not encrypted")
        click.echo(pem, nl=False)
    else:
        click.echo(f"{driver.dashboard}#token={token}")
        if pem:
            click.echo(
                "A browser will warn that the certificate is self-signed. Its SHA-256 fingerprint "
                f"must be\n{Certificate(pem).fingerprint()}",
                err=True,
            )


@click.command(cls=Command)
@click.argument("jobs", metavar="JOB...", nargs=-1, required=True, type=job)
@click.option("--force", is_flag=True, help="Kill tasks that may be writing, instead of waiting.")
@cluster_file
def cancel(jobs: tuple[Job, ...], force: bool, cluster_file: Path) -> None:
    """Cancel jobs, by the ids that status and Job.id give."""
    from tidegraph.cli.cancelling import cancel_jobs
    from tidegraph.cli.remote import Conversation, converse

    async def talk(scheduler: Conversation) -> None:
        for doomed in jobs:
            doomed.require_origin(scheduler.origin)
        await cancel_jobs(scheduler, [doomed.graph for doomed in jobs], force)

    converse(cluster_file, talk)


@click.command(cls=Command)
@click.argument("jobs", metavar="JOB...", nargs=-1, required=True, type=job)
@click.option("--wait", is_flag=True, help="Return only once they have ended.")
@click.option("--mix-libraries", is_flag=True, help="Go on though workers have gained libraries.")
@cluster_file
def retry(jobs: tuple[Job, ...], wait: bool, mix_libraries: bool, cluster_file: Path) -> None:
    """Have your failed detached jobs go on, and run only what is missing."""
    from tidegraph.client.client import Client

    with Client(cluster_file) as client:
        found = [client.job(str(wanted)) for wanted in jobs]
        for each in found:
            if not each._has_failed():
                raise click.ClickException(f"job {each.id} has not failed")
        for each in found:
            click.echo(f"Retrying job {each.retry(mix_libraries=mix_libraries).id}.")
        for each in found if wait else ():
            each.wait()


@click.command(cls=Command)
@click.option("--recover", nargs=2, metavar="ID FOLDER", help="Copy those into a new folder.")
@click.option("--discard", multiple=True, metavar="ID", help="Delete those.")
@cluster_file
def aside(recover: tuple[str, str] | None, discard: tuple[str, ...], cluster_file: Path) -> None:
    """List the files that were set aside when your lost runs were undone, or get them back."""
    from tidegraph.client.client import Client

    with Client(cluster_file, progress=False) as client:
        try:
            if recover:
                client.recover_aside(*recover)
            for each in discard:
                client.discard_aside(each)
        except KeyError as error:
            raise click.ClickException(error.args[0]) from None
        except OSError as error:
            raise click.ClickException(str(error).partition("\n")[0]) from None
        for x in () if recover or discard else client.list_aside():
            click.echo(printable(f"{x.id}  {x.time:%Y-%m-%d %H:%M:%S}  {x.host}  {x.task}"))
            more = [f"and {x.total - len(x.paths)} more"] * (x.total > len(x.paths))
            for line in x.paths + more:
                click.echo(printable(f"    {line}"))


@click.command(cls=Command)
@click.argument("names", metavar="WORKER...", nargs=-1, required=True)
@setting(
    "--drain-grace",
    "--grace",
    type=seconds,
    default="30",
    help="How long they have before they must exit.",
)
@click.option("--wait", is_flag=True, help="Return only once they have left.")
@cluster_file
def drain(names: tuple[str, ...], drain_grace: float, wait: bool, cluster_file: Path) -> None:
    """Have workers hand over their tasks and data, and exit.

    A WORKER is an id or an address that status shows, or a host, for all the workers on it.
    """
    import asyncio

    from tidegraph.cli.remote import Conversation, converse
    from tidegraph.protocol.wire import AskDrain

    async def talk(scheduler: Conversation) -> None:
        workers = (await scheduler.status()).cluster.workers
        chosen: set[int] = set()
        for name in names:
            matches = {w.worker for w in workers if name in (str(w.worker), w.address, w.host)}
            if not matches:
                raise click.ClickException(f"there is no worker {name}")
            chosen |= matches
        for worker in sorted(chosen):
            await scheduler.ask(AskDrain, worker, drain_grace)
            click.echo(f"Draining worker {worker}.")
        while wait and chosen:
            await asyncio.sleep(0.25)
            chosen.intersection_update((await scheduler.status()).driver.worker_pids)

    converse(cluster_file, talk)


@click.command(cls=Command)
@click.argument("names", nargs=-1, metavar="[WRITER]...")
@cluster_file
def release(names: tuple[str, ...], cluster_file: Path) -> None:
    """Unlock the targets that silent writers were writing.

    Make sure first that each WRITER has ended: one that wakes can undo newer writes. With none,
    list them.
    """
    from tidegraph.cli.remote import Conversation, converse
    from tidegraph.protocol.wire import AskRelease

    async def talk(scheduler: Conversation) -> None:
        silent = (await scheduler.ask(AskRelease, list(names))).caution.silent
        lines = [f"Released {name}." for name in names]
        lines = lines or [f"{writer.name} on {writer.host}" for writer in silent]
        click.echo("\n".join(lines) or "No writer is silent.")

    converse(cluster_file, talk)
