"""An executor keeps a bounded amount of freed memory for its next task, and gives it back."""

import subprocess
import sys

PROGRAM = """
import os
from tidegraph.runtime.executor.heap import Workspace
from tidegraph.runtime.worker.memory import private_bytes

def kept_after(*sizes):
    blocks = [b"x" * (size << 20) for size in sizes]
    del blocks
    return (private_bytes(os.getpid()) - before) >> 20

before, workspace = private_bytes(os.getpid()), Workspace()
workspace.note_result(40 << 20, 0)
assert kept_after(40) < 10
workspace.note_result(40 << 20, 100 << 20)
assert 70 < kept_after(40, 40, 40, 200) < 110
workspace.release()
assert kept_after(200) < 10
"""


def test_freed_memory_is_kept_only_within_the_allowance():
    subprocess.run([sys.executable, "-c", PROGRAM], check=True)
