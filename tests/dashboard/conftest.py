import pytest

from tests.dashboard.watched import Watched


@pytest.fixture
def fresh(tmp_path):
    """Not yet opened, and the test's own to harm."""
    cluster = Watched(tmp_path)
    yield cluster
    cluster.close()


@pytest.fixture(scope="module")
def watched(tmp_path_factory):
    cluster = Watched(tmp_path_factory.mktemp("watched"))
    try:
        cluster.open("--tls")
        yield cluster
    finally:
        cluster.close()
