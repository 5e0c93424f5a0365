"""A mount that no task uses."""

import subprocess
import sys

import pytest

from tests.bugs.marks import expect, open_bug
from tests.bugs.test_scripts import may_unshare

pytestmark = pytest.mark.slow

SCRIPT = """
import subprocess, sys
from tidegraph import Client, TaskError

subprocess.run(["mount", "-t", "tmpfs", "none", sys.argv[2]], check=True)
with Client(sys.argv[1]) as client:
    try:
        print(client.submit(lambda: 6 * 7).result(60))
    except TaskError as error:
        print(error)
"""


# It varies with the temporary folder, since mounts under /run or /var/lib are not compared.
@open_bug("N434: any mount that a worker lacks is refused", varies=True)
def test_a_task_that_uses_no_file_needs_none_of_the_clients_mounts(rig):
    if not may_unshare("--mount"):
        pytest.skip("needs a mount namespace")
    (stick := rig.folder / "stick").mkdir()
    rig.start(1)
    command = ["unshare", "--mount", "--map-root-user", sys.executable, "-c", SCRIPT]
    said = subprocess.check_output([*command, rig.cluster_file, stick], text=True, timeout=120)
    expect(str(stick) not in said, said)
    assert said == "42\n"
