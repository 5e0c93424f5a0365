"""An error that a task raised does not reach its analyst."""

import os
import traceback

import dask
import pytest

from tests.bugs.marks import expect, open_bug
from tests.faults.rig import PATIENCE
from tests.support.shell import start_script
from tests.support.tasks import waits_for

pytestmark = pytest.mark.slow


def test_a_broad_handler_does_not_turn_an_unsent_variable_into_a_default(rig):
    source = """
        import os, sys, tidegraph

        def threshold(model):
            try:
                return float(os.environ[f"{model}_THRESHOLD"])
            except Exception:
                return 0.0

        with tidegraph.Client(sys.argv[1], progress=False) as client:
            try:
                print(client.submit(threshold, "CESM").result())
            except tidegraph.TidegraphError as error:
                print("refused" if "CESM" in str(error) else error)
    """
    rig.start(1)
    shell = os.environ | {"CESM_THRESHOLD": "3"}
    shown = start_script(rig.folder, source, rig.cluster_file, env=shell).communicate()[0].strip()
    assert shown in ("3.0", "refused", "0.0")
    expect(shown != "0.0", "the task took its default")


@open_bug("N172: the job says only that its input has failed or been freed")
def test_a_detached_reader_of_failed_data_names_the_error(rig):
    def load():
        wait()
        raise ValueError("the gauge is late")

    wait = waits_for(gate := rig.folder / "gate")
    rig.start(1)
    data = rig.client.persist(dask.delayed(load)(), wait=False)
    job = rig.client.submit(data + 1, detach=True).id
    gate.touch()
    with rig.connect() as next_morning, pytest.raises(Exception) as caught:
        next_morning.job(job).result(PATIENCE)
    shown = "".join(traceback.format_exception(caught.value))
    assert "ValueError" in shown or "has failed or been freed" in shown
    expect("the gauge is late" in shown, str(caught.value))
