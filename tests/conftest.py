"""A real cluster for tests that do it no harm. Tests that inject faults start their own."""

from collections.abc import Iterator

import pytest

from tidegraph import Client, LocalCluster


@pytest.fixture(scope="session")
def cluster() -> Iterator[LocalCluster]:
    with LocalCluster(workers=2) as shared:
        yield shared


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[Client]:
    """A fresh client, which is Dask's scheduler for the length of the test."""
    with Client(cluster) as fresh:
        yield fresh
