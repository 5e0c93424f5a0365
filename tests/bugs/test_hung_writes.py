"""A write that hangs on its disk ends after its process was killed."""

import os
import subprocess
import sys

import pytest

from tests.bugs.marks import expect
from tests.faults.rig import PATIENCE

pytestmark = pytest.mark.slow

MOUNT = "mkdir disk && mkfs.ext4 -q image 8M && mount -o loop image disk || exit 77; "
SCRIPT = """
import os, pathlib, subprocess, threading, time, tidegraph

def convert():
    if not out.exists():
        steps = "echo 1; until [ -e go ]; do sleep 0.05; done; echo 2; sleep 99"
        subprocess.run(f"({steps}) > disk/out", shell=True)
    return out.read_text()

assert os.path.ismount("disk")  # or this would freeze the machine's own
out = pathlib.Path("disk/out")
with tidegraph.LocalCluster(1) as cluster, tidegraph.Client(cluster) as client:
    killed = client.submit(convert)
    while not (out.exists() and out.read_text()):
        time.sleep(0.05)
    subprocess.run(["fsfreeze", "--freeze", "disk"], check=True)
    (thaw := threading.Timer(2, subprocess.run, [["fsfreeze", "--unfreeze", "disk"]])).start()
    pathlib.Path("go").touch()
    time.sleep(0.5)  # a slower machine only misses the bug
    killed.cancel(force=True)
    thaw.join()
    time.sleep(0.2)
    print(client.submit(convert).exception())
"""


def test_a_file_whose_write_hung_as_it_was_killed_stays_half_written(tmp_path):
    if os.geteuid() or subprocess.run(["unshare", "--mount", "true"]).returncode:
        pytest.skip("it needs a disk of its own")
    command = ["unshare", "--mount", "sh", "-c", MOUNT + '"$0" -c "$1"', sys.executable, SCRIPT]
    ran = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=PATIENCE)
    if ran.returncode == 77:
        pytest.skip("it needs a disk of its own")
    assert ran.returncode == 0, ran.stderr
    expect("may be half written" in ran.stdout, "the next task took it for a result")
