from collections.abc import Iterator

import pytest

from tests.faults.rig import Rig


@pytest.fixture
def rig(tmp_path) -> Iterator[Rig]:
    with Rig(tmp_path) as own:
        yield own
