"""A value of each kind has the fingerprint that earlier releases stored, or is known by it.

If a change to the encoding breaks this, keep the old way behind ``earlier_forms.is_undone``.
"""

import sys
import traceback

import pytest

from tests.faults.rig import AMPLE
from tests.upgrade import specimens
from tests.upgrade.test_earlier_datasets import connect
from tests.upgrade.test_earlier_states import for_this_python, restart_with_todays_libraries, unpack
from tidegraph import GraphLost

_WITH_PATHS = {"bare named tuple", "library's error after failures"}
"""Their stored fingerprints have the path of the Python that made them, so only that can do so."""
if sys.version_info < (3, 12):  # whose executors had given tblib every class from the start
    _WITH_PATHS.add("library's error")


@pytest.mark.parametrize("case", for_this_python("specimens-4", "specimens-5"))
def test_each_is_made_again(rig, case):
    unpack(case, rig.folder)
    rig.start(0, AMPLE)
    restart_with_todays_libraries(rig)
    rig.add_worker()
    ada, lost = connect(rig, "ada", {"ada": 2}), []
    names = ada.list_datasets()
    assert len(names) == len(specimens.MAKERS) + 2 * len(specimens.ERRORS) + 3
    for name in names:
        try:
            assert len(ada.get_dataset(name).compute(scheduler=ada)[1]) == 5000
        except GraphLost:
            lost.append(name)
    assert set(lost) in (_WITH_PATHS, set()), ", ".join(lost)


def test_the_hooks_on_open_have_the_lines_that_a_stored_error_has(client):
    def lines():
        try:
            open("/no/such/file").close()
        except OSError as error:
            return {x.name: x.lineno for x in traceback.extract_tb(error.__traceback__)[1:]}

    stored = {"__call__": 105, "_opens": 136, "wrapper": 101}
    assert client.submit(lines).result().items() >= stored.items()
