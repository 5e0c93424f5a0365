"""A pytest hook that spares each test's ``LocalCluster`` from compiling the median's kernel ahead.

That takes 15 s of a core. A real machine does it once, but each of these clusters has a new folder.
Kernels are still compiled when a task asks. Tests marked ``compiles_ahead`` are left alone.
"""

import functools

import pytest

from tidegraph import LocalCluster

_add_workers = LocalCluster.add_workers


@functools.wraps(_add_workers)
def _add_workers_that_have_compiled(cluster: LocalCluster, *args, **options) -> list[int]:
    (folder := cluster.cluster_file.with_name("tidegraph-kernels")).mkdir(0o700, exist_ok=True)
    (folder / "ahead").touch()
    return _add_workers(cluster, *args, **options)


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item: pytest.Item) -> None:
    is_marked = item.get_closest_marker("compiles_ahead")
    LocalCluster.add_workers = _add_workers if is_marked else _add_workers_that_have_compiled
