"""Keep tests that run side by side from each other's ports."""

import functools
import os
import subprocess

_UNSHARE = "unshare", "--net", "sh", "-c", 'PATH="$0" ip link set lo up && exec "$@"'


def own_network(*names: str) -> list[str]:
    """What to put before the command that runs these tests. Without root it is nothing.

    Tests free ports and take them again, and a neighbour might take one in between.
    """
    # Slurm's daemons do not start where there is only loopback.
    return [] if any("slurm_" in name for name in names) else _prefix()


@functools.cache
def _prefix() -> list[str]:
    prefix = [*_UNSHARE, os.environ["PATH"] + ":/usr/sbin"]
    return [] if subprocess.run([*prefix, "true"], capture_output=True).returncode else prefix
