"""Datasets and jobs that rest on an analyst's own module are made again as they were made.

If a change breaks these, mend the change or the migration. Never make the states again for that.
"""

import json
import subprocess
import sys

import pytest

from tests.faults.rig import AMPLE, PATIENCE
from tests.upgrade import modeller, registrar, surveyor
from tests.upgrade.make_states import CASES, HERE
from tests.upgrade.test_earlier_datasets import connect
from tests.upgrade.test_earlier_states import (
    for_this_python,
    restart_with_todays_libraries,
    unpack,
    upgrade_in,
)


def script(name: str, *arguments: object):
    command = [sys.executable, HERE / name, *map(str, arguments)]
    return json.loads(subprocess.check_output(command, timeout=5 * PATIENCE))


@pytest.mark.parametrize("case", for_this_python("datasets-4", "datasets-4-saved", "datasets-5"))
def test_a_modules_changed_globals_outlast_an_upgrade(rig, case):
    """Only the second has any chunk on storage. No script that is running has those globals."""
    unpack(case, rig.folder)
    jobs = json.loads((rig.folder / "module-jobs.json").read_text())
    modeller.place_module()
    serial = script("modeller.py", "answers")
    assert serial["changed"][:2] == [7, 12] and serial["cached"][0] == -500
    if CASES[case][0] == "2cd11efb":  # it got this wrong, and a dataset cannot change
        serial["cached"] = list(range(-600, -588))
    upgrade_in(rig, case)
    ada = connect(rig, "ada")
    assert ada.job(jobs["done"]).result(PATIENCE) == 6 * 66 + 7 * 12
    restart_with_todays_libraries(rig)
    rig.add_worker("--resources=GPU=1")
    assert script("modeller.py", "read", rig.folder / "ada", *serial) == serial
    assert ada.job(jobs["waiting"]).result(PATIENCE) == 6 + 7
    (failed := ada.job(jobs["failed"])).retry()
    assert failed.result(PATIENCE) == 6 * (6 * 66 + 7 * 12)

    rig.workers[0].kill()
    rig.restart()
    rig.add_worker()
    assert script("modeller.py", "read", rig.folder / "ada", *serial) == serial
    assert "Traceback" not in rig.messages()


@pytest.mark.parametrize("case", for_this_python("survey-4", "survey-5"))
def test_a_modules_sets_and_containers_are_as_they_were(rig, case):
    """The dataset's only worker has gone, so it must be made again, with the same fingerprint."""
    unpack(case, rig.folder)
    jobs = json.loads((rig.folder / "module-jobs.json").read_text())
    surveyor.place_module()
    upgrade_in(rig, case)
    restart_with_todays_libraries(rig)
    rig.add_worker("--resources=GPU=1")
    ada = connect(rig, "ada", {"ada": 2})
    serial = {
        "in order": [True] * 3,
        "gains": {"rain": 2, "snow": 10},
        "counts": [("rain", 2), ("snow", 1), "rain", "snow"],
        "settings": {"step": "2"},
        "view": [[1, 2], case == "survey-4"],  # f2495060 got this wrong
        "heights": [(7,)],
        "lone": json.loads((rig.folder / "survey.json").read_text())["lone"],
    }
    assert ada.job(jobs["survey"]).result(PATIENCE) == serial
    assert ada.job(jobs["has_spare"]).result(PATIENCE) is False
    assert ada.submit(ada.get_dataset("survey")).result(PATIENCE) == serial


@pytest.mark.parametrize("case", for_this_python("register-4", "register-5"))
def test_an_import_finds_what_it_did_in_the_script_and_changes_nothing_twice(rig, case):
    unpack(case, rig.folder)
    jobs = json.loads((rig.folder / "module-jobs.json").read_text())
    registrar.place_modules()
    (registrar.CODE / "run.log").touch()
    upgrade_in(rig, case)
    restart_with_todays_libraries(rig)
    rig.add_worker("--resources=GPU=1")
    ada, steps = connect(rig, "ada", {"ada": 2}), {"all": ["tables"]}
    assert ada.job(jobs["tables"]).result(PATIENCE) == (2, 5, ["tables"], (steps, 3), 4, 1)
    assert ada.job(jobs["late"]).result(PATIENCE) == ((steps, 9), 2)


@pytest.mark.parametrize("case", for_this_python("midway-4", "midway-5"))
def test_a_job_that_was_half_done_is_finished(rig, case):
    jobs = unpack(case, rig.folder)
    rig.start(0, AMPLE)
    restart_with_todays_libraries(rig)
    rig.add_worker()
    job = connect(rig, "ada", {"ada": 2}).job(jobs["midway"])
    assert job.result(2 * PATIENCE) == sum(number**2 for number in range(8))
    assert "Traceback" not in rig.messages()


@pytest.mark.parametrize("case", for_this_python("writing-5"))
def test_jobs_that_are_waiting_to_write_do_not_stop_an_upgrade(rig, case):
    jobs = unpack(case, rig.folder)
    rig.start(0, AMPLE)
    restart_with_todays_libraries(rig)
    ada = connect(rig, "ada", {"ada": 2})
    assert not ada.job(jobs["plain"]).done() and not ada.job(jobs["long"]).done()


@pytest.mark.parametrize("case", for_this_python("sentinels", "datasets-4", "datasets-5"))
def test_sentinels_are_the_new_scripts_or_are_refused(rig, case):
    """0.2.0 kept no name for one that only a bag's items held. Once learnt, a name serves all."""
    unpack(case, rig.folder)
    job = json.loads((rig.folder / "sentinel-jobs.json").read_text())["job"]
    upgrade_in(rig, case)
    rig.add_worker()
    connect(rig, "ada", {"ada": 2} if case == "sentinels" else None)
    found = script("sentinel_script.py", rig.folder / "ada", job)
    assert found.pop("whole") == found.pop("whole, in tasks") == ["0", "4"]
    for name in ("given", "given, in tasks") if case == "sentinels" else ():
        assert "stored without its name" in found.pop(name)
    assert found == {name: ["0", "missing", "faulty", "estimated", "4"] for name in found}
