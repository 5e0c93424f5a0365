"""N137, for a warning that Python ignores by default."""

import warnings

import pytest

from tests.bugs.marks import expect
from tests.faults.rig import PATIENCE

pytestmark = pytest.mark.slow


def test_a_task_can_catch_a_deprecation_that_its_script_made_an_error(rig):
    def is_raised():
        try:
            warnings.warn_explicit("old", DeprecationWarning, "library.py", 1)
        except DeprecationWarning:
            return True
        return False

    rig.start(1)
    with warnings.catch_warnings():
        warnings.filterwarnings("error", "old")
        assert is_raised()
        expect(rig.client.submit(is_raised).result(PATIENCE), "it was ignored")
