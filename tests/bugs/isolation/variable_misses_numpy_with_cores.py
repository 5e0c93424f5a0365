"""A task with ``cores=2`` has a NumPy that missed the script's variables (B1, A10).

The script turns off NumPy's huge pages before importing it. The same goes for
``OPENBLAS_CORETYPE`` and ``NPY_DISABLE_CPU_FEATURES``, which scripts set to get the same last bits
on every machine, but whose effect depends on this one's processor.

The task's NumPy should be set up as the script's. In the control the task has one core.
"""

import os

os.environ["NUMPY_MADVISE_HUGEPAGE"] = "0"

import dask
import numpy as np
from kit import CONTROL
from kit.writers import Cluster, main


def has_huge_pages():
    return np._core.multiarray._get_madvise_hugepage()


def check(folder):
    setting = os.environ.pop("NUMPY_MADVISE_HUGEPAGE")  # or the workers would inherit it
    with Cluster(folder, 1, slots=2) as cluster:
        os.environ["NUMPY_MADVISE_HUGEPAGE"] = setting
        with cluster.client(), dask.annotate(cores=1 if CONTROL else 2):
            found = dask.delayed(has_huge_pages)().compute()
    return found != has_huge_pages() and "the task's NumPy has the worker's setting"


main(check)
