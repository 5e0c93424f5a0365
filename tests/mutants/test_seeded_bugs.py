"""The catalogue keeps up with the code. `make mutants` does the hunting."""

from pathlib import Path

import pytest
from hunt import Hunt
from seeding import PACKAGE, Bug, Edit, StalePatchError, catalogue


@pytest.mark.parametrize("bug", catalogue(), ids=lambda bug: bug.name)
def test_the_patch_still_applies(bug: Bug) -> None:
    for file, text in bug.sources(PACKAGE).items():
        assert text != (PACKAGE / "core" / file).read_text()


def test_a_patch_that_does_not_apply_is_refused() -> None:
    bug = Bug("outdated", "", (Edit("worker/machine.py", "no such line", ""),))
    with pytest.raises(StalePatchError, match="outdated"):
        bug.sources(PACKAGE)


def test_a_harmful_patch_is_caught_and_a_harmless_one_is_not(tmp_path: Path) -> None:
    old = "class WorkerCore(WorkerState):"
    harmless = Bug("harmless", "", (Edit("worker/machine.py", old, f"{old}  # a comment"),))
    harmful = Bug("harmful", "", (Edit("worker/machine.py", "self._act()", "pass"),))
    hunt = Hunt([harmless, harmful], tmp_path, [])
    hunt.run(seeds=3, jobs=2)
    assert list(hunt.catches) == [harmful]
    assert not hunt.unsound
