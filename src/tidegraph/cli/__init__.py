"""The ``tidegraph`` command.

Each command imports what it needs only once it runs, so that a worker never loads what the
scheduler or a table needs.
"""

import os
import sys
from typing import NoReturn

import click

from tidegraph import unsupported
from tidegraph.cli import doctor, forensics, give_up, operate, serve, share, simulate, slurm, users
from tidegraph.cli.messages import printable
from tidegraph.errors import ClusterError, TidegraphError
from tidegraph.version import VERSION


@click.group(
    commands=[
        serve.up,
        serve.scheduler,
        serve.worker,
        slurm.slurm,
        operate.status,
        operate.jobs,
        operate.report,
        operate.usage,
        operate.dashboard,
        operate.cancel,
        operate.retry,
        operate.aside,
        operate.drain,
        operate.release,
        give_up.give_up,
        share.share,
        forensics.why,
        forensics.replay,
        forensics.timeline,
        simulate.simulate,
        doctor.doctor,
        users.user,
        users.worker_file,
    ],
    context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 100},
)
@click.version_option(VERSION, message="tidegraph %(version)s")
def tidegraph() -> None:
    """Run Dask and xarray graphs on machines that fail.

    A setting such as --memory-limit can also be given as $TIDEGRAPH_MEMORY_LIMIT, or as
    memory-limit in the TOML file named by --config, in that order of precedence. In the file, a
    table such as [worker] holds settings for that command alone.
    """
    is_serving = click.get_current_context().invoked_subcommand in ("up", "scheduler", "worker")
    if is_serving and (why := unsupported.off_linux()):
        raise ClusterError(why)


def main() -> NoReturn:
    """Run a command. Whatever a user can get wrong, or a cluster can refuse, takes one line."""
    try:
        status = tidegraph.main(prog_name="tidegraph", standalone_mode=False)
    except click.exceptions.NoArgsIsHelpError as error:
        error.show()
        status = error.exit_code
    except click.ClickException as error:
        _fail(error.format_message(), error.exit_code)
    except click.Abort:
        _fail("interrupted", 130)
    except (TidegraphError, OSError) as error:
        _fail(str(error), 1)
    sys.exit(status or os.EX_OK)


def _fail(message: str, status: int) -> NoReturn:
    click.echo(f"tidegraph: {printable(' '.join(message.split()))}", err=True)
    sys.exit(status)
