"""The catalogue keeps up with the code. `make mutants` does the hunting."""

from pathlib import Path

import hunt_drivers
import hunt_models
import pytest
import seeding
from hunt import Hunt
from seeding import PACKAGE, REPOSITORY, Bug, Edit, StalePatchError, catalogue, driver_catalogue

from tidegraph.sim.explore import MODELS


@pytest.mark.parametrize("bug", catalogue() + driver_catalogue(), ids=lambda bug: bug.name)
def test_the_patch_still_applies(bug: Bug) -> None:
    for file, text in bug.sources(PACKAGE).items():
        assert text != (PACKAGE / file).read_text()


def test_every_bug_is_hunted_by_something() -> None:
    for bug in catalogue():
        assert bug.seeds in ("", "negative", "none")
        assert bug.model in MODELS if bug.model else bug.seeds != "none"


def test_the_tests_that_a_bug_names_exist() -> None:
    for bug in driver_catalogue():
        file, _, test = (bug.tests or hunt_drivers.VIRTUAL_CLUSTER).partition("::")
        assert f"def {test}" in (REPOSITORY / file).read_text(), bug.name


def test_the_model_checker_catches_a_grant_that_is_not_synced() -> None:
    (bug,) = (bug for bug in catalogue() if bug.name == "grant-not-synced")
    assert "starts twice" in hunt_models.catch(bug)


def test_a_patch_that_does_not_apply_is_refused() -> None:
    bug = Bug("outdated", "", (Edit("core/worker/machine.py", "no such line", ""),))
    with pytest.raises(StalePatchError, match="outdated"):
        bug.sources(PACKAGE)


def test_a_harmful_patch_is_caught_and_a_harmless_one_is_not(tmp_path: Path) -> None:
    old = "class WorkerCore(WorkerState):"
    harmless = Bug("harmless", "", (Edit("core/worker/machine.py", old, f"{old}  # a comment"),))
    harmful = Bug("harmful", "", (Edit("core/worker/machine.py", "self._act()", "pass"),))
    hunt = Hunt([harmless, harmful], tmp_path, [])
    hunt.run(seeds=3, jobs=2)
    assert list(hunt.catches) == [harmful]
    assert not hunt.unsound


def at_import(name: str, statement: str, file: str = "core/worker/machine.py") -> Bug:
    """A bug that runs this statement when the worker's core is imported."""
    old = "class WorkerCore(WorkerState):"
    return Bug(name, "", (Edit(file, old, f"{statement}\n{old}"),), model="small")


def test_the_simulators_hunt_names_the_bugs_that_get_no_verdict(tmp_path: Path) -> None:
    soon = "import signal; signal.setitimer(signal.ITIMER_VIRTUAL, 0.1)"
    spin = f"{soon}; any(zero for zero in iter(int, 1))"
    expected = {
        at_import("moved", "pass", "core/no_such_file.py"): "NOT PLANTED",
        at_import("garbled", "if"): "NOT PLANTED",
        at_import("crashes", "import os; os._exit(3)"): "CRASHED",
        Bug("spins", "", (Edit("core/worker/machine.py", "self._act()", spin),)): "TIMED OUT",
    }
    hunt = Hunt(list(expected), tmp_path, [])
    hunt.run(seeds=1, jobs=2)
    assert not hunt.catches
    assert {bug: why.partition(":")[0] for bug, why in hunt.undecided.items()} == expected


def test_the_model_checkers_hunt_does_not_count_a_crash() -> None:
    bug = at_import("crashes", "import os; os._exit(3)")
    caught, why = hunt_models.hunt(bug)
    assert not caught
    assert why.startswith("CRASHED")


# Its limit is its own, so that a hang is brief and a slow machine still finishes the comparison.
PROBE = """
import atexit, os, random, time, pytest, tidegraph

@pytest.mark.timeout(2 if tidegraph.BUG == "hangs" else 60)
def test_probe():
    if tidegraph.BUG == "hangs":
        time.sleep(60)
    if tidegraph.BUG == "crashes":
        os._exit(3)
    if tidegraph.BUG == "fails-then-crashes":
        atexit.register(os._exit, 3)
        pytest.fail()
    sent, got = ({n: random.Random(n).randbytes(50_000) for n in range(50)} for _ in range(2))
    if tidegraph.BUG == "differs":
        got = {n: data[:-1] for n, data in got.items()}
    assert got == sent
"""


@pytest.mark.parametrize(
    ("name", "old", "outcome"),
    [
        ("differs", "None", "test_probe"),
        ("harmless", "None", "NOT CAUGHT"),
        ("hangs", "None", "TIMED OUT"),
        ("crashes", "None", "CRASHED"),
        ("fails-then-crashes", "None", "CRASHED"),
        ("differs", "no such line", "NOT PLANTED"),
    ],
)
def test_the_drivers_hunt_counts_only_a_test_that_fails(
    name: str, old: str, outcome: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("CI", "true")
    monkeypatch.setattr(seeding, "REPOSITORY", tmp_path)
    (tmp_path / "test_probe.py").write_text(PROBE)
    (package := tmp_path / "sound" / "tidegraph").mkdir(parents=True)
    (package / "__init__.py").write_text("BUG = None")
    bug = Bug(name, "", (Edit("__init__.py", old, repr(name)),), "test_probe.py")
    caught, why = hunt_drivers.hunt(bug, tmp_path)
    assert (caught, why.partition(":")[0]) == (outcome == "test_probe", outcome)
