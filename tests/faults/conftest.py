import os
import subprocess
import sys
from collections.abc import Iterator

import pytest

from tests.faults.rig import ROOT, Rig


@pytest.fixture
def rig(tmp_path) -> Iterator[Rig]:
    """A cluster for the test to start. Whatever the test did, it is audited afterwards."""
    with Rig(tmp_path) as own:
        yield own
        if hasattr(own, "client"):
            print(own.messages())
            own.audit()


@pytest.fixture
def diary(rig):
    return rig.diary


@pytest.fixture
def rerun(request):
    """Run this same test in a new process, under a command that changes its surroundings.

    The function gives True in the first process once the second has passed, and False in the
    second, which goes on with the test.
    """

    def under(*command: str) -> bool:
        if os.environ.get("RERUN_OF") == request.node.nodeid:
            return False
        test = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", request.node.nodeid]
        variables = os.environ | {"RERUN_OF": request.node.nodeid}
        assert subprocess.run([*command, *test], cwd=ROOT, env=variables).returncode == 0
        return True

    return under
