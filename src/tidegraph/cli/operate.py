"""Commands for a running cluster: ``status``, ``dashboard``, ``cancel`` and ``drain``."""

from pathlib import Path

import click

from tidegraph.cli.settings import Command, Job, cluster_file, job, seconds, setting


@click.command(cls=Command)
@click.option("--json", "as_json", is_flag=True, help="Everything, for a program to read.")
@click.option("--all", "everything", is_flag=True, help="Every row, however many there are.")
@cluster_file
def status(as_json: bool, everything: bool, cluster_file: Path) -> None:
    """Show the graphs, users and workers. An analyst sees only their own graphs."""
    import msgspec

    from tidegraph.cli.remote import Conversation, converse
    from tidegraph.client.job_ids import format_job_id

    report = converse(cluster_file, Conversation.status)
    if as_json:
        document = msgspec.to_builtins(report.cluster) | {
            "scheduler": msgspec.structs.asdict(report.driver)
        }
        for graph in document["graphs"]:
            graph["job"] = format_job_id(report.driver.epoch, graph["graph"])
        click.echo(msgspec.json.format(msgspec.json.encode(document)))
    else:
        from tidegraph.cli.tables import print_status

        print_status(report, everything)


@click.command(cls=Command)
@click.option("--token", "part", flag_value="token", help="Only the token, as for Prometheus.")
@click.option("--certificate", "part", flag_value="certificate", help="Only the certificate.")
@cluster_file
def dashboard(part: str | None, cluster_file: Path) -> None:
    """Print your own link to the dashboard.

    Whoever has the link can see what you can, but can run, cancel and change nothing.
    """
    from tidegraph.cli.remote import Conversation, converse
    from tidegraph.net.clusterfile import ClusterFile
    from tidegraph.net.credentials import http_token
    from tidegraph.net.tls import Certificate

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
@cluster_file
def cancel(jobs: tuple[Job, ...], cluster_file: Path) -> None:
    """Cancel jobs, by the ids that status and Job.id give."""
    from tidegraph.cli.remote import Conversation, converse
    from tidegraph.client.job_ids import format_job_id
    from tidegraph.protocol.wire import AskCancel

    async def talk(scheduler: Conversation) -> None:
        for doomed in jobs:
            doomed.require_epoch(scheduler.epoch)
            await scheduler.ask(AskCancel, doomed.graph)
            click.echo(f"Cancelled job {format_job_id(scheduler.epoch, doomed.graph)}.")

    converse(cluster_file, talk)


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
        while wait and any(worker.worker in chosen for worker in workers):
            await asyncio.sleep(0.25)
            workers = (await scheduler.status()).cluster.workers

    converse(cluster_file, talk)
