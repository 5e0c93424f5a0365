"""V142: a variable that only the worker has."""

import os

import pytest

from tests.faults.rig import PATIENCE

pytestmark = pytest.mark.slow


def test_a_task_takes_the_default_for_a_variable_that_its_script_lacks(rig):
    def scenario():
        return os.getenv("SCENARIO_OF_A_WORKER", "historical")

    rig.start(0)
    rig.add_worker(within=("env", "SCENARIO_OF_A_WORKER=ssp585"))
    found = rig.client.submit(scenario).result(PATIENCE)
    assert found == scenario()
