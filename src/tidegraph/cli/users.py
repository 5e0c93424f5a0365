"""``tidegraph user`` and ``worker-file``: issue cluster files with fewer powers."""

import time
from pathlib import Path

import click

from tidegraph.cli.paths import FILE
from tidegraph.cli.settings import Command, cluster_file, size

_START_SECONDS = 30.0


@click.group()
def user() -> None:
    """Say who may use a cluster.

    These need the scheduler's own cluster file, and work whether or not it is running.
    """


@user.command(cls=Command)
@click.argument("name")
@click.option(
    "--weight", type=float, help="Their relative share of slots.  [default: as it is, or 1]"
)
@click.option("--output", "-o", type=FILE, help="Where to write their file.  [default: NAME.json]")
@cluster_file
def add(name: str, weight: float | None, output: Path | None, cluster_file: Path) -> None:
    """Write a cluster file for an analyst, or change their weight."""
    from tidegraph.net.auth.users import add_user, write_issued

    output = _elsewhere(output or Path(f"{name}.json"), cluster_file)
    try:
        write_issued(add_user(cluster_file, name, weight), output, cluster_file)
    except ValueError as error:
        raise click.UsageError(str(error)) from None
    click.echo(f"Wrote {output}. Give it to {name} alone: whoever holds it can run code.")
    _explain_link(output)


@user.command(cls=Command)
@click.argument("name")
@click.option("--slots", type=click.IntRange(0), help="The most tasks that they may run at once.")
@click.option(
    "--memory",
    type=size,
    metavar="SIZE",
    help="The most that their graphs may hold, spilled or not. Past it, their newest one fails.",
)
@cluster_file
def cap(name: str, slots: int | None, memory: int | None, cluster_file: Path) -> None:
    """Cap what an analyst may use, at once. 0 lifts a cap, and one that is not given stays."""
    from tidegraph.net.auth.users import cap_user

    require_own(cluster_file)
    try:
        capped = cap_user(cluster_file, name, slots, memory)
    except ValueError as error:
        raise click.ClickException(str(error)) from None
    click.echo(f"{name}: {', '.join(_caps(capped.slots, capped.memory)) or 'no caps'}.")


def _caps(slots: int, memory: int) -> list[str]:
    return [f"at most {n:,} {unit}" for n, unit in ((slots, "slots"), (memory, "bytes")) if n]


@user.command(cls=Command)
@click.argument("name")
@cluster_file
def revoke(name: str, cluster_file: Path) -> None:
    """End an analyst's graphs, and refuse their file from now on."""
    from tidegraph.net.auth.users import revoke_user

    require_own(cluster_file)
    try:
        revoke_user(cluster_file, name)
    except ValueError as error:
        raise click.ClickException(str(error)) from None
    click.echo(f"Revoked {name}.")


@user.command("list", cls=Command)
@cluster_file
def list_(cluster_file: Path) -> None:
    """List the analysts, their weights and their caps."""
    from tidegraph.net.auth.users import list_users

    require_own(cluster_file)
    for listed in list_users(cluster_file):
        caps = _caps(listed.slots, listed.memory)
        click.echo("\t".join([listed.name, f"{listed.weight:g}", *caps]))


@click.command("worker-file", cls=Command)
@click.option(
    "--output", "-o", type=FILE, default="worker.json", show_default=True, help="Where to write it."
)
@cluster_file
def worker_file(output: Path, cluster_file: Path) -> None:
    """Write a cluster file that can only run workers.

    Give workers this one. Whoever takes over a worker's machine then cannot issue credentials,
    cancel graphs or drain workers. This waits up to 30 s for a scheduler that is just starting.
    """
    from tidegraph.net.auth.clusterfile import ClusterFile
    from tidegraph.net.auth.credentials import WORKER
    from tidegraph.net.auth.users import write_issued

    if not cluster_file.exists():
        click.echo(f"Waiting for a scheduler to write {cluster_file}.")
        deadline = time.monotonic() + _START_SECONDS
        while not cluster_file.exists() and time.monotonic() < deadline:
            time.sleep(0.05)
    issued = ClusterFile.read(cluster_file).issue(WORKER)
    write_issued(issued, _elsewhere(output, cluster_file), cluster_file)
    click.echo(f"Wrote {output}. Start workers with: tidegraph worker --cluster-file {output}")
    _explain_link(output)


def _explain_link(output: Path) -> None:
    if output.is_symlink():
        click.echo(f"It is a link to {output.resolve()}, so hand over a copy, as cp or scp makes.")


def require_own(cluster_file: Path) -> None:
    """Beside any other path, the list of users would look empty."""
    from tidegraph.net.auth.clusterfile import ClusterFile
    from tidegraph.net.auth.credentials import ADMIN

    if ClusterFile.read(cluster_file).credential.principal != ADMIN:
        raise click.ClickException(f"{cluster_file} is not the scheduler's own cluster file")


def _elsewhere(output: Path, cluster_file: Path) -> Path:
    if output.resolve() == cluster_file.resolve():
        raise click.UsageError(f"{output} is the scheduler's own file; choose another --output")
    return output
