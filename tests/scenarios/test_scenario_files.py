"""Every file in scenarios/ plays as written, and a scenario that is wrong does not."""

from pathlib import Path

import pytest

from tidegraph.sim.model.timeline import Violation
from tidegraph.sim.scenario.script import difference, play

FILES = sorted((Path(__file__).parents[2] / "scenarios").glob("*.txt"))
OPENING = "start w1\nsubmit\n  x = load()\n\n"


@pytest.mark.parametrize("path", FILES, ids=lambda path: path.stem)
def test_scenario(path: Path) -> None:
    if diff := difference(path):
        pytest.fail(f"{diff}\nIf that is as intended, run `make scenarios`.", pytrace=False)


def test_a_doctored_transcript_shows_in_the_diff(tmp_path: Path) -> None:
    path = tmp_path / "doctored.txt"
    path.write_text(play(OPENING + "settle").replace("w1: starts x#1", "w1: starts x#2"))
    assert "-w1: starts x#2\n+w1: starts x#1\n" in difference(path)


@pytest.mark.parametrize(
    ("script", "complaint"),
    [
        ("expect starts x=2", "starts x should be 2"),
        ("expect state x=done", "state x should be done"),
        ("expect sent Assign=0", "sent Assign should be 0"),
        ("expect unchanged scheduler Finished", "no stale Finished"),
        ("expect repairing", "no repair"),
        ("kill w1\nsettle within=1s", "not ended within 1s"),
        ("settle graph=crashed", "should be crashed"),
    ],
)
def test_rewriting_cannot_bless_a_false_claim(script: str, complaint: str) -> None:
    with pytest.raises(Violation, match=complaint):
        play(OPENING + script)


def test_a_scenario_must_settle() -> None:
    with pytest.raises(ValueError, match="must settle"):
        play(OPENING)
