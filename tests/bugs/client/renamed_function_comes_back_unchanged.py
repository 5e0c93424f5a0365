"""A task sets a script function's name or docstring and returns it. The change is lost.

With --control the function is an inner one.
"""

import os
import sys

from kit import CONTROL, main_with_exit_hooks

from tidegraph import Client


def model(x):
    """Old."""


def labelled(function, attribute):
    setattr(function, attribute, "new")
    return function


def check():
    def inner(x):
        """Old."""

    with Client(n_workers=1, dashboard_address=None) as client:
        got = {
            name: getattr(client.submit(labelled, inner if CONTROL else model, name).result(), name)
            for name in ("__name__", "__doc__")
        }
    return [f"{name} is {value!r}" for name, value in got.items() if value != "new"]


if __name__ == "__main__":
    main_with_exit_hooks(check)
