"""A cache that becomes a backup is as confirmed as it was."""

import numpy as np
import pytest

from tests.scheduler.stepping import Stepper
from tidegraph.core.scheduler.safety import commands


@pytest.mark.parametrize("confirmed", [False, True])
@pytest.mark.parametrize("column", [0, 1])
def test_a_cache_that_becomes_a_backup_keeps_its_confirmation(column, confirmed):
    cluster = Stepper(3)
    readers = {("y", i): (max, "x", i) for i in range(200)}
    g = cluster.submit("analyst", {"x": (abs, 1)} | readers, list(readers))
    while not g.tally.done:
        cluster.step(cluster.core.now + 0.1, lambda _: 1000)
    s = cluster.core
    holder = s.workers[g.holder[0]]
    target, other = (w for w in s.workers.values() if w is not holder)
    if column:
        commands.back_up(s, g, holder, other, np.array([0]))
    g.copies.caches[0] = {target.id: confirmed}

    commands.back_up(s, g, holder, target, np.array([0]))

    assert not g.copies.caches[0]
    assert g.copies.backups[column][0] == (target.id if confirmed else -target.id)
