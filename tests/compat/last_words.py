"""A pytest plugin that reports how a test process died, with the test that it was running.

Standard error is easily lost, so each process leaves its threads' stacks in a file in the current
folder. Use it with ``-p no:faulthandler``.
"""

import faulthandler
import os
import signal
from pathlib import Path

import pytest

CRASHED = "Its process ended with status"


def pytest_configure(config: pytest.Config) -> None:
    if (worker := getattr(config, "workerinput", None)) is not None:
        file = os.open(f"{worker['workerid']}.stacks", os.O_WRONLY | os.O_CREAT)
        faulthandler.enable(file)
        for number in (signal.SIGTERM, signal.SIGHUP):
            faulthandler.register(number, file, chain=True)


def pytest_handlecrashitem(report: pytest.TestReport) -> None:
    gateway = report.node.gateway
    status = gateway._io.wait()  # a signal's number, negated, if one killed it
    stacks = Path(f"{gateway.id}.stacks").read_text(errors="replace")
    report.longrepr = f"{report.longrepr}. {CRASHED} {status}.\n{stacks}"
