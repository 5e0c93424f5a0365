"""An executor keeps a bounded amount of freed memory for its next task, and gives it back."""

import platform
import subprocess
import sys

import pytest

PROGRAM = """
import os
from tidegraph.runtime.executor import heap
from tidegraph.runtime.worker.memory import private_bytes

def kept_after(*sizes):
    blocks = [b"x" * (size << 20) for size in sizes]
    del blocks
    return (private_bytes(os.getpid()) - before) >> 20

heap.tune()
before = private_bytes(os.getpid())
assert kept_after(40, 40, 40, 200) < 10
assert kept_after(*[8] * 20) < 42
assert kept_after(8, 8, 8) > 20
heap.trim()
assert kept_after() < 10

heap.allow(1 << 20)
assert kept_after(*[8] * 20) < 42
heap.allow(400 << 20)
assert kept_after(45) < 42
assert kept_after(*[30] * 4) > 110
assert kept_after(*[30] * 8) < 138
heap.trim()
assert kept_after() < 10
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="only glibc's heap is tuned")
def test_freed_memory_is_kept_only_within_the_allowance():
    subprocess.run([sys.executable, "-c", PROGRAM], check=True)
