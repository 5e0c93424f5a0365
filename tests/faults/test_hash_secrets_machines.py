"""A script's hash secret, on machines that make it hard to give."""

import sys

import dask
import pytest

from tests.faults.test_undoing_machines import WITHOUT_PTRACE
from tidegraph import Client, TaskError
from tidegraph.client import hash_secrets
from tidegraph.values.set_tables import hash_secret

# Then Python reads /dev/urandom, as it always does if it was built for old systems.
WITHOUT_GETRANDOM = (
    WITHOUT_PTRACE.replace("101", "318").replace("117", "278").replace("0x50001", "0x50026")
)


@pytest.fixture(autouse=True)
def _doubted(monkeypatch):
    if not sys.flags.hash_randomization:
        pytest.skip("this process hashes as every executor does")
    monkeypatch.setattr(hash_secrets, "doubt", lambda _: "this test")


@pytest.mark.slow
def test_a_python_that_reads_the_device_gets_it(rig):
    rig.start()
    rig.add_worker(within=(sys.executable, "-c", WITHOUT_GETRANDOM))
    assert rig.client.get({"a": (lambda: hash("text"),)}, "a") == hash("text")


@pytest.mark.slow
def test_where_tracing_is_refused_the_task_raises_with_the_remedy(rig):
    rig.start()
    rig.add_worker(within=(sys.executable, "-c", WITHOUT_PTRACE))
    with pytest.raises(TaskError, match=r"order of a set.*cannot be traced.*PYTHONHASHSEED=0"):
        rig.client.get({"a": (lambda: hash("text"),)}, "a")
    known = {f"a{n}": (abs, -n) for n in range(2000)}  # which needs no secret, unless it has sets
    assert rig.client.get(known, list(known)) == tuple(range(2000))
    with pytest.raises(TaskError, match="order of a set"):
        rig.client.get(known | {"b": (set, [*known])}, "b")


@pytest.mark.slow
def test_a_task_with_several_cores_has_it_and_another_client_does_not(rig, monkeypatch):
    rig.start()
    rig.add_worker("--slots", 2)
    with dask.annotate(cores=2):
        assert rig.client.submit(lambda: hash("text")).result() == hash("text")
    assert rig.client.submit(lambda: hash("other")).result() == hash("other")
    monkeypatch.setattr(hash_secrets, "doubt", lambda _: "")
    with Client(rig.cluster_file) as other:
        assert other.submit(lambda: hash_secret()).result() == bytes(24)
