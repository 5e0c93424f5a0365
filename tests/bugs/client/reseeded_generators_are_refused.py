"""Tasks that seed their generator before they draw are refused, though their numbers are right.

``alias``: a module binds ``seed = _rng.seed``, as ``random`` itself does, and each task calls that.
``rewound``: the script puts a ``Generator`` back to a saved state before each pure call.
No fault is needed. ``--control`` seeds through ``_rng.seed``, and makes a new ``Generator``.
For tests/bugs/client/.
"""

import importlib
import pathlib
import sys
import tempfile
import time

from kit import CONTROL, main_with_exit_hooks

import dask
import numpy as np

from tidegraph import Client, TaskError

MODULE = f"""
import random
SEED = 42
_rng = random.Random(SEED)
seed, choice = _rng.seed, _rng.choice

def pick():
    {"_rng.seed" if CONTROL else "seed"}(SEED)
    return choice(range(1000))
"""


def slowly(function):
    time.sleep(0.5)
    return function()


def alias(**how):
    pick = importlib.import_module("seeded_model").pick
    return dask.compute(*[dask.delayed(slowly)(pick) for _ in range(6)], **how)


def simulate(generator, scenario):
    return generator.random() + scenario


def rewound(**how):
    generator, found = np.random.default_rng(0), []
    start = generator.bit_generator.state
    for scenario in range(3):
        generator = np.random.default_rng(0) if CONTROL else generator
        generator.bit_generator.state = start
        found.append(dask.delayed(simulate, pure=True)(generator, scenario).compute(**how))
    return found


def check():
    problems = []
    with tempfile.TemporaryDirectory() as folder:
        pathlib.Path(folder, "seeded_model.py").write_text(MODULE)
        sys.path.insert(0, folder)
        with Client(n_workers=2, progress=False):
            for case in alias, rewound:
                try:
                    found = case()
                except TaskError as error:
                    found = str(error)[:150]
                if found != (serial := case(scheduler="sync")):
                    problems.append(f"{case.__name__}: {found}, and serially {serial}")
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
