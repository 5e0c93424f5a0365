"""The code blocks of the documentation's pages, and a way to run them."""

import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

DOCS = Path(__file__).parents[2] / "docs"


def blocks(page: str, language: str) -> list[str]:
    return re.findall(rf"^```{language}\n(.*?)^```", (DOCS / page).read_text(), re.S | re.M)


def files(page: str) -> dict[str, str]:
    """The blocks that have a file's name as their title."""
    text = (DOCS / page).read_text()
    return dict(re.findall(r'^```\w+ title="(.*?)"\n(.*?)^```', text, re.S | re.M))


def run(folder, *command, cluster=None):
    variables = {k: v for k, v in os.environ.items() if not k.startswith("TIDEGRAPH_")}
    variables["PATH"] = f"{Path(sys.executable).parent}:{variables['PATH']}"
    if cluster:
        variables["TIDEGRAPH_CLUSTER"] = str(cluster.cluster_file)
    with (folder / "output").open("w") as output:
        process = subprocess.Popen(
            command, cwd=folder, env=variables, stdout=output, start_new_session=True
        )
    try:
        assert process.wait() == 0
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
    return (folder / "output").read_text()
