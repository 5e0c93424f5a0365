"""A graph's fences lie where every worker can rename a file out of them."""

import os

import pytest

from tests.client.test_unseen_fences import WRITERS
from tests.faults.rig import PATIENCE
from tests.faults.test_compared_mounts import mounting
from tidegraph import TaskError

pytestmark = pytest.mark.slow

WRITTEN = ["a-0.csv", "a-1.csv"]


@pytest.fixture
def lab(rig):
    """A folder for data in one that tasks may only read, a folder in that, and such a worker."""

    def add_worker():
        rig.add_worker("--data", data, "--read-only", data.parent)
        if "Not confined: tasks can reach all" in rig.messages():
            pytest.skip("this machine cannot confine tasks")

    (out := (data := rig.folder / "lab" / "data") / "ada" / "out").mkdir(parents=True)
    return data, out, add_worker


def test_a_confined_worker_has_them_at_the_top_of_its_folder_for_data(rig, lab):
    data, out, add_worker = lab
    rig.start()
    add_worker()
    WRITERS["csv"](out / "a", 1, compute_kwargs={"scheduler": rig.client.get})
    assert (sorted(os.listdir(data)), sorted(os.listdir(out))) == ([".tidegraph", "ada"], WRITTEN)


def test_and_one_that_mounts_a_part_of_the_clients_disk_at_the_top_of_that(rig):
    (out := (data := rig.folder / "data") / "ada" / "out").mkdir(parents=True)
    rig.start()
    rig.add_worker(within=mounting(f"--bind {data} {data}"))
    rig.client.submit(WRITERS["csv"](out / "a", 1, compute=False)).result(PATIENCE)
    assert (sorted(os.listdir(data)), sorted(os.listdir(out))) == ([".tidegraph", "ada"], WRITTEN)


def test_a_write_may_be_submitted_before_a_worker_with_the_same_working_folder(
    rig, lab, monkeypatch
):
    data, out, add_worker = lab
    monkeypatch.chdir(data)
    rig.start()
    job = rig.client.submit(WRITERS["csv"](out / "a", 1, compute=False))
    add_worker()
    job.result(PATIENCE)
    assert sorted(os.listdir(out)) == WRITTEN


def test_a_worker_that_comes_later_with_less_fails_loudly_and_only_once(rig):
    (out := (data := rig.folder / "data") / "out").mkdir(parents=True)
    rig.start()
    job = rig.client.submit(WRITERS["csv"](out / "a", 1, compute=False))
    rig.add_worker(within=mounting(f"--bind {data} {data}"))
    with pytest.raises(TaskError, match="The next call allows for those"):
        job.result(PATIENCE)
    assert not os.listdir(out) and (data / ".tidegraph").is_dir()  # which a new cluster finds too
    rig.client.submit(WRITERS["csv"](out / "a", 1, compute=False)).result(PATIENCE)
    assert sorted(os.listdir(out)) == WRITTEN
