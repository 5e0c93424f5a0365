"""What a shipped package writes beside itself is lost, with no error (B1, B8).

Each function saves a result in its project's folder, which it finds from ``__file__``. In a task
that folder is the executor's own, and goes with it. Only writes that Python's ``open`` or a known
library makes there are refused. On a ``LocalCluster`` (--local), a file that is moved there is
lost too, with its original. d82a7ff1 raised in each case.

Each call should raise, or leave its file in the project. In the control nothing is shipped.
"""

import contextlib
import importlib
import sys
from pathlib import Path

from kit import CONTROL, say
from kit.writers import Cluster, main

from tidegraph import Client, LocalCluster

SOURCE = """
import pathlib, shutil, sqlite3, subprocess

def results(height=1):
    (folder := pathlib.Path(__file__).parents[height] / "results").mkdir(exist_ok=True)
    return folder

def by_program(draft):
    subprocess.check_call(["cp", draft, results() / "by_program"])

def by_sqlite(_):
    with sqlite3.connect(pathlib.Path(__file__).with_name("by_sqlite")) as database:
        database.execute("create table runs(name)")

def far_above(_):
    (results(3) / "far_above").write_text("a night's work")

def by_move(draft):
    shutil.move(draft, results() / "by_move")
"""


def check(folder):
    (package := (project := Path(folder, "project")) / "python/src/survey").mkdir(parents=True)
    (package / "__init__.py").write_text(SOURCE)
    (draft := Path(folder, "draft")).write_text("a night's work")
    sys.path.insert(0, str(package.parent))
    survey, lost = importlib.import_module("survey"), []
    modules = [] if CONTROL else [survey]
    with contextlib.ExitStack() as stack:
        enter = stack.enter_context
        if "--local" in sys.argv:
            client = enter(Client(enter(LocalCluster(1)), modules=modules, progress=False))
        else:
            client = enter(enter(Cluster(folder, 1)).client(modules=modules))
        for name in ("by_program", "by_sqlite", "far_above", "by_move"):
            say(name, error := client.submit(getattr(survey, name), draft).exception(60))
            lost += [name] * (not (error or any(project.rglob(name))))
    return lost and f"these returned, and left no file: {lost}. The draft exists: {draft.exists()}"


if __name__ == "__main__":
    main(check)
