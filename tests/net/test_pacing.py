"""No link waits for a busy core to catch up, since it may never do so."""

import asyncio

from tests.support.loops import on_loop, until
from tidegraph.net.stream.sessions import Pacer
from tidegraph.runtime.scheduler.inbox import BATCH_COST, Inbox


class Link:
    holds = 0

    def hold(self):
        self.holds += 1

    def release(self):
        self.holds -= 1


@on_loop
async def test_links_are_read_while_the_core_stays_behind():
    pacer, inbox, data, work = Pacer(), Inbox(lambda: None), Link(), Link()
    pacer.behind, pacer.backlog, pacer.in_turn = inbox.is_behind, inbox.backlog, inbox.post
    for _ in range(3):
        inbox.post(object(), BATCH_COST)
    pacer.spend(work, 1 << 18, BATCH_COST)
    pacer.spend(data, 1 << 21, 0)
    assert data.holds == work.holds == 1
    await until(lambda: not data.holds)
    assert work.holds
    for _ in range(5):
        inbox.post(object(), BATCH_COST)
        for action in inbox.take()[2]:
            action()
        assert inbox.is_behind()
        await asyncio.sleep(0)
    assert not work.holds
