"""``tidegraph user`` and ``worker-file``: issue cluster files with fewer powers."""

from pathlib import Path

import click

from tidegraph.cli.settings import FILE, Command, cluster_file


@click.group()
def user() -> None:
    """Say who may use a cluster.

    These need the scheduler's own cluster file, and work whether or not it is running.
    """


@user.command(cls=Command)
@click.argument("name")
@click.option(
    "--weight", type=float, default=1.0, show_default=True, help="Their relative share of slots."
)
@click.option("--output", "-o", type=FILE, help="Where to write their file.  [default: NAME.json]")
@cluster_file
def add(name: str, weight: float, output: Path | None, cluster_file: Path) -> None:
    """Write a cluster file for an analyst, or change their weight."""
    from tidegraph.net.users import add_user

    output = _elsewhere(output or Path(f"{name}.json"), cluster_file)
    try:
        add_user(cluster_file, name, weight).write(output)
    except ValueError as error:
        raise click.UsageError(str(error)) from None
    click.echo(f"Wrote {output}. Give it to {name} alone: whoever holds it can run code.")


@user.command(cls=Command)
@click.argument("name")
@cluster_file
def revoke(name: str, cluster_file: Path) -> None:
    """End an analyst's graphs, and refuse their file from now on."""
    from tidegraph.net.users import revoke_user

    _require_own(cluster_file)
    try:
        revoke_user(cluster_file, name)
    except ValueError as error:
        raise click.ClickException(str(error)) from None
    click.echo(f"Revoked {name}.")


@user.command("list", cls=Command)
@cluster_file
def list_(cluster_file: Path) -> None:
    """List the analysts and their weights."""
    from tidegraph.net.users import list_users

    _require_own(cluster_file)
    for listed in list_users(cluster_file):
        click.echo(f"{listed.name}\t{listed.weight:g}")


@click.command("worker-file", cls=Command)
@click.option(
    "--output", "-o", type=FILE, default="worker.json", show_default=True, help="Where to write it."
)
@cluster_file
def worker_file(output: Path, cluster_file: Path) -> None:
    """Write a cluster file that can only run workers.

    Tasks can read their worker's file. With this one they cannot issue credentials, cancel graphs
    or drain workers, so long as the scheduler's own file is out of their reach.
    """
    from tidegraph.net.clusterfile import ClusterFile
    from tidegraph.net.credentials import WORKER

    ClusterFile.read(cluster_file).issue(WORKER).write(_elsewhere(output, cluster_file))
    click.echo(f"Wrote {output}. Start workers with: tidegraph worker --cluster-file {output}")


def _require_own(cluster_file: Path) -> None:
    """Beside any other path, the list of users would look empty."""
    from tidegraph.net.clusterfile import ClusterFile
    from tidegraph.net.credentials import ADMIN

    if ClusterFile.read(cluster_file).credential.principal != ADMIN:
        raise click.ClickException(f"{cluster_file} is not the scheduler's own cluster file")


def _elsewhere(output: Path, cluster_file: Path) -> Path:
    if output.resolve() == cluster_file.resolve():
        raise click.UsageError(f"{output} is the scheduler's own file; choose another --output")
    return output
