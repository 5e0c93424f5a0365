"""A script's function cannot see the globals that it reaches other than by a plain name.

``globals().get(f"fix_{station}", default)`` and ``getattr(sys.modules[__name__], ...)`` silently
give their defaults. A global named in the body of a local class, or in ``query("@limit")``, raises.
The first two may raise, if they say what was not sent.
No fault is needed. ``--control`` runs it serially.
"""

import sys

from kit import CONTROL, main_with_exit_hooks

import dask
import pandas as pd

from tidegraph import Client, TaskError

LIMIT = 5


def fix_oslo(x):
    return x + 273


def by_globals():
    return globals().get("fix_" + "oslo", float)(7)


def by_module():
    return getattr(sys.modules[__name__], "fix_" + "oslo", float)(7)


def in_a_class():
    class Settings:
        limit = LIMIT

    return Settings.limit


def in_a_query():
    return len(pd.DataFrame({"a": range(9)}).query("a > @LIMIT"))


def check():
    serial, wrong = {"scheduler": "sync"} if CONTROL else {}, []
    with Client(n_workers=1, progress=False):
        for task in (by_globals, by_module, in_a_class, in_a_query):
            try:
                if (got := dask.delayed(task)().compute(**serial)) != task():
                    wrong.append(f"{task.__name__} gave {got}, and not {task()}")
            except TaskError as error:
                if "the global fix_oslo was not sent to this task" not in str(error):
                    wrong.append(str(error).splitlines()[0])
    return wrong


if __name__ == "__main__":
    main_with_exit_hooks(check)
