"""Other projects' tests give their serial results in tasks, with the project as an own module."""

import importlib.util
import shutil

import pytest

from tests.support import foreign_suites

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(
    ("package", "least"), [("flexcache", 15), ("donfig", 25), ("flexparser", 50)]
)
def test_no_test_differs(tmp_path, package, least):
    (installed,) = importlib.util.find_spec(package).submodule_search_locations
    shutil.copytree(installed, tmp_path / package)
    verdicts = foreign_suites.compare(tmp_path, package)
    assert not verdicts["different"]
    assert len(verdicts["same"]) >= least, verdicts["refused"]
