"""``tidegraph give-up``: go on without something that the scheduler will not take for empty."""

import os
from pathlib import Path

import click

from tidegraph.cli.settings import Command, cluster_file
from tidegraph.cli.users import require_own


@click.command("give-up", cls=Command)
@click.argument("path", metavar="PATH", type=Path)  # click's own type would look, and it may hang
@cluster_file
def give_up(path: Path, cluster_file: Path) -> None:
    """Do without a state folder, mirror, checkpoint folder, list of users or cluster file.

    Give the path that a refusal has named. Jobs that only that folder had are lost at the next
    start. Nothing is deleted, and the same path may be used again.
    """
    from tidegraph.net.auth import users
    from tidegraph.runtime.scheduler.state import register

    if os.path.abspath(path) != os.path.abspath(cluster_file) or cluster_file.exists():
        require_own(cluster_file)
    if os.path.abspath(path) != os.path.abspath(users.users_path(cluster_file)):
        register.give_up(cluster_file, path)
        click.echo(f"The next start does not need what was in {path}.")
    elif users.is_lost(cluster_file):
        users.mend_list(cluster_file, [])
        click.echo("The list of users is empty. Only you can collect their earlier jobs.")
    else:
        raise click.ClickException("the list of users is not missing")
