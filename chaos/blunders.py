"""What a careless analyst's tasks do."""

import os
import sys
import time

import numpy as np

from chaos import tasks

_HOG_STEP = 64 << 20


def set_global_options() -> None:
    """Every plain graph's answer would change if this reached its tasks: see ``tasks.leaked``."""
    os.environ[tasks.SECRET] = "hunter2"
    sys.setrecursionlimit(tasks.ODD_RECURSION_LIMIT)
    np.seterr(all="raise")
    np.set_printoptions(precision=1)


def flood(megabytes: int) -> None:
    for _ in range(megabytes * 16):
        for descriptor in (1, 2):
            os.write(descriptor, b"~" * 65535 + b"\n")


def hang() -> None:
    while True:
        time.sleep(1)


def add_one_in_place(array: np.ndarray) -> float:
    array += 1
    return float(array.sum())


def hog(limit: int) -> None:
    """Take half as much again as the worker may have, and keep it until stopped."""
    kept = []
    for _ in range(3 * limit // 2 // _HOG_STEP):
        kept.append(np.ones(_HOG_STEP, "u1"))
        time.sleep(0.02)
    hang()
