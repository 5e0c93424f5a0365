from collections.abc import Iterator

import pytest

from tests.faults.rig import Rig


@pytest.fixture
def rig(tmp_path) -> Iterator[Rig]:
    """A cluster for the test to start. It is not audited, since an open bug may leave a mess."""
    with Rig(tmp_path) as own:
        yield own
