"""Which seeds the tests here run. ``DRIVER_SEEDS=1000:5000`` chooses others, for a soak."""

import os

import pytest


def seeds(quick: int, slow: int) -> list:
    if chosen := os.environ.get("DRIVER_SEEDS"):
        return list(range(*map(int, chosen.split(":"))))
    later = [pytest.param(seed, marks=pytest.mark.slow) for seed in range(quick, slow)]
    return [*range(quick), *later]
