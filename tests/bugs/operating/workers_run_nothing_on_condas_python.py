"""On conda-forge's Python, no worker can start an executor, so nothing is ever computed.

That is built for an old C library, and lacks the names below. Run this with it if you can. Another
Python has them taken away as it starts. The control leaves them, so it needs such another.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import kit

AS_CONDAS = """
import fcntl, os, signal
for module in (fcntl, os, signal):
    for name in dir(module):
        if name.startswith(("memfd_", "MFD_", "pidfd_", "F_SEAL_", "F_ADD_SEALS", "F_GET_SEALS")):
            delattr(module, name)
"""
PROGRAM = """
from tidegraph import Client
with Client(workers=1, dashboard_address=None, progress=False) as client:
    assert client.submit(abs, -1).result() == 1
"""


def check():
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "sitecustomize.py").write_text("" if kit.CONTROL else AS_CONDAS)
        paths = os.pathsep.join(filter(None, [folder, os.environ.get("PYTHONPATH")]))
        log = Path(folder, "log")
        with log.open("w") as output:
            program = subprocess.Popen(
                [sys.executable, "-c", PROGRAM],
                env=os.environ | {"PYTHONPATH": paths, "TMPDIR": folder},
                stdout=output,
                stderr=output,
            )

        def complaints():
            return [line for line in log.read_text().splitlines() if "has no attribute" in line]

        for _ in range(int(2 * kit.PROMISE)):
            try:
                program.wait(1)
            except subprocess.TimeoutExpired:
                if len(complaints()) < 2:
                    continue
            break
        kit.kill(program)
        if program.wait() and not complaints():
            raise kit.HarnessError(log.read_text())
        return program.returncode and f"nothing was computed: {complaints()[0]}"


if __name__ == "__main__":
    kit.main(check)
