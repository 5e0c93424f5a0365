"""An earlier test's seed would be taken for the script's, and have tasks that draw refused."""

import random
import sys

import pytest

from tidegraph.values import shared_seeds


@pytest.fixture(autouse=True)
def no_earlier_seed() -> None:
    random.seed()
    if numpys := sys.modules.get("numpy.random"):
        numpys.seed()
        shared_seeds.read_numpy(numpys)  # while it still shows that this was by chance
