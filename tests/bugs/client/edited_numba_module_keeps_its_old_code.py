"""A module with ``njit(cache=True)`` is edited while a graph runs. Every later graph, and plain
Python too, then runs the old code. With --control the edit comes after that graph has ended.
"""

import os
import subprocess
import sys
import tempfile
import time

from kit import CONTROL, main_with_exit_hooks

import dask

from tidegraph import Client

SOURCE = "import numba\n\n@numba.njit(cache=True)\ndef scale(x):\n    return x * {}\n"


def wait_for(path):
    deadline = time.monotonic() + 40
    while not os.path.exists(path):
        assert time.monotonic() < deadline
        time.sleep(0.02)


def step(folder, is_late):
    open(f"{folder}/began-{is_late}", "w").close()
    wait_for(f"{folder}/began-{not is_late}")  # so they are in two executors
    if is_late:
        wait_for(f"{folder}/go")
    import physics

    answer = physics.scale(1.0)
    open(f"{folder}/done", "w").close()
    return answer


def use():
    import physics

    return physics.scale(1.0)


def check():
    with tempfile.TemporaryDirectory() as folder:
        os.mkdir(code := f"{folder}/code")
        sys.path.insert(0, code)

        def write(factor):
            with open(f"{code}/physics.py", "w") as file:
                file.write(SOURCE.format(factor))

        write(2.0)
        with Client(n_workers=2, dashboard_address=None) as client:
            steps = [dask.delayed(step)(folder, is_late) for is_late in (False, True)]
            job = client.submit(steps)
            wait_for(f"{folder}/done")
            if not CONTROL:
                write(3.0)
            open(f"{folder}/go", "w").close()
            print("the running graph:", job.result())
            if CONTROL:
                write(3.0)
            got = {"the next graph": dask.delayed(use)().compute()}
        with Client(n_workers=1, dashboard_address=None):
            got["a new cluster"] = dask.delayed(use)().compute()
        line = "import physics; print(physics.scale(1.0))"
        got["plain Python"] = float(subprocess.check_output([sys.executable, "-c", line], cwd=code))
    return [f"{who} gives {x}, and the file says 3.0" for who, x in got.items() if x != 3.0]


if __name__ == "__main__":
    main_with_exit_hooks(check)
