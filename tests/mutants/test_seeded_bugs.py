"""The catalogue keeps up with the code. `make mutants` does the hunting."""

from pathlib import Path

import pytest
from hunt import Hunt
from hunt_models import catch
from seeding import PACKAGE, Bug, Edit, StalePatchError, catalogue, driver_catalogue

from tidegraph.sim.explore import MODELS


@pytest.mark.parametrize("bug", catalogue() + driver_catalogue(), ids=lambda bug: bug.name)
def test_the_patch_still_applies(bug: Bug) -> None:
    for file, text in bug.sources(PACKAGE).items():
        assert text != (PACKAGE / file).read_text()


def test_every_bug_is_hunted_by_something() -> None:
    for bug in catalogue():
        assert bug.seeds in ("", "negative", "none")
        assert bug.model in MODELS if bug.model else bug.seeds != "none"


def test_the_model_checker_catches_a_grant_that_is_not_synced() -> None:
    (bug,) = (bug for bug in catalogue() if bug.name == "grant-not-synced")
    assert "starts twice" in catch(bug)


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
