"""What the closing check of 0.4 found, and left open."""

import time

import pytest

from tests.bugs.marks import expect, open_bug
from tests.faults.rig import PATIENCE
from tests.support.tasks import Gate

pytestmark = pytest.mark.slow


@open_bug("V265: a rerun that is lost as it returns is undone only in part", varies=True)
def test_a_rerun_that_is_lost_as_it_returns_loses_no_input(rig, tmp_path_factory):
    def archive():
        parts = sorted(folder.glob("*.part"))
        (folder / "all").write_text("".join(part.read_text() for part in parts))
        for part in parts:
            part.unlink()
        first()
        second()

    folder = tmp_path_factory.mktemp("data")
    first, second = (Gate(tmp_path_factory.mktemp("gate")) for _ in range(2))
    for name in "ab":
        (folder / f"{name}.part").write_text(name)
    rig.start(1)
    future = rig.client.submit(archive)
    first.executor()
    rig.workers[0].kill()
    first.open()
    worker = rig.add_worker(link=True)
    second.executor()
    worker.link.down.allowance = 0  # so the scheduler hears that it returns, and cannot answer
    second.open()
    time.sleep(1)  # a slower machine only misses the bug
    worker.kill()
    worker.link.heal()
    rig.add_worker()
    is_named = str(folder) in str(future.exception(PATIENCE))
    found = (folder / "all").read_text()
    expect(found == "ab" or is_named, f"the archive holds {found!r}, and its parts have gone")
