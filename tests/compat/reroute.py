"""A pytest plugin that sends every Dask computation to a Tidegraph cluster.

    pytest -p tests.compat.reroute --pyargs dask.array.tests

Each test process has a cluster of its own, and each test a fresh client.
"""

from collections.abc import Iterator

import dask.base
import dask.local
import dask.multiprocessing
import dask.threaded
import pytest

from tests.support.kernels import pytest_runtest_setup  # noqa: F401
from tests.support.seeds import no_earlier_seed  # noqa: F401
from tidegraph import Client, LocalCluster


@pytest.fixture(scope="session")
def tidegraph_cluster() -> Iterator[LocalCluster]:
    # Two workers that share no memory, so that values also cross a socket.
    with LocalCluster(workers=2, share_memory=False) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def tidegraph_client(tidegraph_cluster: LocalCluster) -> Iterator[Client]:
    with Client(tidegraph_cluster, progress=False) as client, pytest.MonkeyPatch.context() as patch:
        for name in dask.base.named_schedulers:  # ``assert_eq`` asks for "sync"
            patch.setitem(dask.base.named_schedulers, name, client.get)

        def get_async(submit, workers, graph, keys, **_):
            return client.get(graph, keys)

        # Some tests call a local scheduler directly, and all of those end here.
        for module in (dask.local, dask.threaded, dask.multiprocessing):
            patch.setattr(module, "get_async", get_async)
        yield client
