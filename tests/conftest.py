"""A real cluster for tests that do it no harm. Tests that inject faults start their own."""

import os
from collections.abc import Iterator

import pytest

from tests.support.kernels import pytest_runtest_setup  # noqa: F401
from tests.support.seeds import no_earlier_seed  # noqa: F401
from tidegraph import Client, LocalCluster
from tidegraph.client import current


@pytest.fixture(autouse=True)
def _no_client_of_a_cluster_that_has_gone() -> None:
    """One that an earlier test dropped is Dask's scheduler until it is collected."""
    for reference in list(current._open.values()):
        client = reference()
        if client is not None and not os.path.exists(client._connection.cluster_file):
            client.close()


@pytest.fixture(scope="session")
def cluster() -> Iterator[LocalCluster]:
    with LocalCluster(workers=2) as shared:
        yield shared


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[Client]:
    """A fresh client, which is Dask's scheduler for the length of the test."""
    with Client(cluster) as fresh:
        yield fresh
        fresh.close(force=True)  # or a task that a failed test has left would hold up the next
