"""``tidegraph share``: mark a folder, so that workers can tell it from an empty mount point."""

from pathlib import Path

import click

from tidegraph.cli.settings import Command


@click.command(cls=Command)
@click.argument("folder", type=click.Path(exists=True, file_okay=False, path_type=Path))
def share(folder: Path) -> None:
    """Mark a folder for the scheduler's --shared. Do it once, where the folder is mounted.

    It gets a hidden .tidegraph folder, in which all who can reach it keep their unfinished writes.
    """
    from tidegraph.filesystem import homes

    try:
        homes.share(str(folder.resolve()))
    except OSError as error:
        raise click.ClickException(f"cannot mark {folder}: {error.strerror}") from None
    click.echo(f"Marked {folder}. Name it in the scheduler's --shared.")
