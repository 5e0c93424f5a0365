"""What the closing check of 0.4 found, and left open."""

import contextlib

import dask.array as da
import pytest

from tests.bugs.marks import expect, open_bug
from tests.faults.rig import PATIENCE
from tidegraph import SchedulerUnavailable, TaskError

pytestmark = pytest.mark.slow


@open_bug("N267: an outage as persisted data is sent with a call is blamed on that call")
def test_an_outage_is_not_blamed_on_a_call_that_computes_persisted_data(rig):
    def items():
        rig.scheduler.kill()
        yield 1
        rig.start_scheduler()

    rig.start(1)
    kept = rig.client.persist(da.ones(4))
    try:
        with contextlib.suppress(SchedulerUnavailable):
            (call,) = rig.client.map(lambda x, kept: x + kept.sum().compute(), items(), kept=kept)
            assert call.result(PATIENCE) == 5
    except TaskError as error:
        expect(False, str(error))
