"""Deleting the cluster file of 0.2.0 before the upgrade costs no dataset and no job."""

import json
import subprocess
import sys

import numpy as np
import pytest

from tests.faults.rig import AMPLE, PATIENCE
from tests.upgrade.make_states import CASES
from tests.upgrade.test_earlier_datasets import connect
from tests.upgrade.test_earlier_states import assert_collectable, for_this_python, unpack


@pytest.mark.parametrize("case", for_this_python("datasets-saved"))
@pytest.mark.parametrize("is_gone", [False, True], ids=["put back", "given up"])
def test_signed_results_wait_for_the_old_file_unless_it_is_given_up(rig, case, is_gone):
    ended, options = unpack(case, rig.folder), CASES[case][1]
    old = rig.cluster_file.rename(rig.folder / "backup")
    command = [sys.executable, "-m", "tidegraph"]
    before = sorted(rig.folder.rglob("epoch-*/*"))
    assert rig.run_in_background(*command, "scheduler", *options).process.wait(PATIENCE) == 1
    assert "Put it back for one start" in rig.messages() and not rig.cluster_file.exists()
    assert sorted(rig.folder.rglob("epoch-*/*")) == before
    if is_gone:
        subprocess.run([*command, "give-up", "cluster.json"], cwd=rig.folder, check=True)
    else:
        old.rename(rig.cluster_file)
        rig.start(0, AMPLE, *options)
        rig.scheduler.kill()
        rig.cluster_file.unlink()
    rig.start(1, AMPLE, *options)
    assert_collectable(ada := connect(rig, "ada"), ended)
    done = json.loads((rig.folder / "own-jobs.json").read_text())["done"]
    assert ada.job(done).result(PATIENCE) == ada.get_dataset("array").sum().compute(scheduler=ada)
    if not is_gone:
        noise = np.stack(ada.compute(ada.get_dataset("noise")))
        np.testing.assert_equal(noise, np.load(rig.folder / "noise.npy"))
    assert len(list((rig.folder / "checkpoints").iterdir())) == 1
