"""After a change of folder and importlib.reload, tasks go on running the old folder's module.

With --control no graph is run between the change of folder and the reload.
"""

import sys

from kit import CONTROL, main_with_exit_hooks

import importlib
import os
import tempfile
from pathlib import Path

from tidegraph import Client


def check():
    with tempfile.TemporaryDirectory() as root, Client(n_workers=1, dashboard_address=None) as client:
        for year in "2025", "2026":
            Path(root, year).mkdir()
            Path(root, year, "calibration.py").write_text(f"def year():\n    return {year}\n")
        sys.path.insert(0, "")  # as in a notebook
        os.chdir(Path(root, "2025"))
        import calibration

        assert client.submit(calibration.year).result(60) == 2025
        os.chdir(Path(root, "2026"))
        if not CONTROL:
            client.submit(abs, -1).result(60)
        importlib.reload(calibration)
        got, serial = client.submit(calibration.year).result(60), calibration.year()
        os.chdir("/")
    return [f"tasks give {got}, serially {serial}"] if got != serial else []


if __name__ == "__main__":
    main_with_exit_hooks(check)
