"""Which values to fetch, from whom, and when to give up.

Holders are hints. A wrong one wastes a round trip but cannot change a result, because a fetch
names the assignment that made the value.

A link has one transfer at a time. A bundle or a large value can take minutes, so small inputs have
a turn of their own beside it. A transfer ends once nothing wants it.

A peer that does not deliver is tried again, then through the scheduler's relay, and then its
values' readers are handed back in one report. The worker never asks where a value is: the
scheduler already decides afresh for every task that comes back.
"""

from typing import Final

from tidegraph.core.worker import bundles
from tidegraph.core.worker.abandoning import lose
from tidegraph.core.worker.crowding import SLIGHT
from tidegraph.core.worker.holdings import (
    FETCH_BYTES,
    PATIENCE,
    SMALL_BUNDLE_BYTES,
    arrive,
    is_small_input,
    want,
)
from tidegraph.core.worker.state import (
    FETCHING,
    GONE,
    MEMORY,
    NEVER,
    REMOTE,
    TO_FETCHING,
    TO_WANTED,
    WANTED,
    Link,
    Transfer,
    Value,
    WorkerState,
)
from tidegraph.protocol.control import (
    Copied,
    Dropped,
    Peer,
    PeersGone,
    PeersSilent,
    Replicate,
    Status,
    TryLink,
)
from tidegraph.protocol.names import REFUGE, REMAINS
from tidegraph.protocol.worker_io import Fetch, Fetched, FetchFailed, Keep, Knock, Knocked

MAX_TRANSFERS: Final = 32
MAX_HURRIED: Final = 32  # besides those
MAX_CUTS: Final = 4
FETCH_VALUES: Final = 4096
RESTORING_SHARE: Final = 0.25  # of the memory limit, for reads of packs that are under way
TIMED_BYTES: Final = 1 << 20  # the time of a smaller fetch is mostly latency
# Long enough that news of a killed peer normally arrives before the second attempt.
RETRY_DELAY: Final = 0.25
# The direct path gets another chance after a spell of relaying, which doubles each time.
FIRST_RELAY_SPELL: Final = 5.0
LONGEST_RELAY_SPELL: Final = 300.0
_AGAIN: Final = -1  # in ``Link.queues``, for values whose fetch has failed


def start_fetches(w: WorkerState) -> None:
    """A transfer that has begun cannot be held back, so packs are read only a few at a time."""
    restoring = sum([x.size for x in w.transfers.values() if x.link.peer.worker < 0])
    room = RESTORING_SHARE * w.settings.memory_limit
    hurried = sum([x.is_hurried for x in w.transfers.values()])
    for link in list(w.backlogged.values()):
        if len(w.transfers) - hurried >= MAX_TRANSFERS:
            _hurry(w, MAX_HURRIED - hurried)
            return
        if link.retry_at > w.now:
            continue
        is_pack = link.peer.worker < 0
        heads = (queue[0].size for queue in link.queues.values())
        if is_pack and restoring and link.queues and restoring + next(heads) > room:
            continue
        if link.peer.worker == w.settings.worker:
            _cut_own_bundles(w, link)
            continue
        del w.backlogged[link.peer.worker]
        if values := _take_wanted(link):
            restoring += _start(w, link, values).size * is_pack
        else:
            _close_if_pack(w, link)


def _hurry(w: WorkerState, most: int) -> None:
    """During an exchange a link's turn can be seconds away, and a whole graph may be waiting."""
    for peer in list(w.pressing):
        link = w.links.get(peer)
        if link is None or peer < 0 or max(link.queues, default=0) <= 0:
            del w.pressing[peer]
        elif most > 0 and link.transfer is None and link.retry_at <= w.now:
            w.pressing[peer] = w.pressing.pop(peer)
            del w.backlogged[peer]
            if values := _take_wanted(link):
                _start(w, link, values).is_hurried = True
                most -= 1


def pass_long_transfers(w: WorkerState) -> None:
    room = MAX_HURRIED - sum([x.is_hurried for x in w.transfers.values()])
    for peer in list(w.passable):
        link = w.links.get(peer)
        small = (x for x, queue in link.queues.items() if _is_small(queue)) if link else iter(())
        if link is None or (graph := next(small, None)) is None:
            del w.passable[peer]
            continue
        long = link.transfer
        if room > 0 and long and _is_long(long) and not link.passing and link.retry_at <= w.now:
            values = _take_from(queue := link.queues.pop(graph))
            if queue:
                link.queues[graph] = queue
            if values:
                w.counters["long transfers passed"] += 1
                link.passing, link.transfer, room = _start(w, link, values), long, room - 1
                link.passing.is_hurried = True


def _is_long(transfer: Transfer) -> bool:
    return transfer.size > (SMALL_BUNDLE_BYTES if transfer.values[0].slice else FETCH_BYTES)


def _is_small(queue: list[Value]) -> bool:
    """Whether its next turn is for a run's inputs, and short."""
    head = next((value for value in queue if value.state == WANTED), None)
    return head is not None and is_small_input(head)


def end_unwanted(w: WorkerState) -> None:
    """A small one is left to finish, since ending it closes its connection."""
    for x in list(w.transfers.values()):
        is_peers = 0 < x.link.peer.worker != w.settings.worker
        if is_peers and x.size >= TIMED_BYTES and all(value.state == GONE for value in x.values):
            w.counters["unwanted fetches ended"] += 1
            _end(w, x, [])


def _start(w: WorkerState, link: Link, values: list[Value]) -> Transfer:
    relay = w.now < link.relay_until
    transfer = Transfer(w.next_operation(), link, values, relay, w.now)
    link.transfer = w.transfers[transfer.name] = transfer
    names = [value.name for value in values]
    size = transfer.size = sum([value.size for value in values])
    fetch = Fetch(transfer.name, link.peer, names, relay, link.patience, size, values[0].slice)
    w.instructions.append(fetch)
    return transfer


def _cut_own_bundles(w: WorkerState, link: Link) -> None:
    """Several at once, since one copy at a time cannot feed many slots' merges."""
    busy = sum([transfer.link is link for transfer in w.transfers.values()])
    for _ in range(busy, min(MAX_CUTS, max(1, w.settings.slots // 2))):
        if values := _take_wanted(link):
            _start(w, link, values)
    if not link.queues:
        del w.backlogged[link.peer.worker]


def _take_wanted(link: Link) -> list[Value]:
    """Graphs take turns, and plain inputs have every other turn, however many exchanges wait."""
    values: list[Value] = []
    while link.queues and not values:
        due = (x for x in link.queues if x == _AGAIN or (x > 0) != link.took_inputs)
        queue = link.queues.pop(graph := next(due, next(iter(link.queues))))
        values = _take_from(queue)
        link.took_inputs = graph > 0 if values else link.took_inputs
        if queue:
            link.queues[graph] = queue
    return values


def _take_from(queue: list[Value]) -> list[Value]:
    values: list[Value] = []
    size = taken = 0
    for value in queue:
        if value.state == WANTED:
            size += value.size
            full = size > FETCH_BYTES or len(values) >= FETCH_VALUES
            if values and (full or value.slice or values[0].slice):  # a bundle goes alone
                break
            value.state = TO_FETCHING[value.state]
            values.append(value)
        taken += 1
    del queue[:taken]
    return values


def _end(w: WorkerState, transfer: Transfer, keep: list[int]) -> None:
    del w.transfers[transfer.name]
    link = transfer.link
    # One that was passing takes the link over, unless it is the one that has ended.
    link.transfer, link.passing = link.transfer if transfer is link.passing else link.passing, None
    if link.queues and link.transfer is None:
        w.backlogged[link.peer.worker] = link
    elif not link.queues:
        _close_if_pack(w, link)
    w.instructions.append(Keep(transfer.name, keep))


def _close_if_pack(w: WorkerState, link: Link) -> None:
    if link.peer.worker < 0:
        del w.links[link.peer.worker]


def on_fetched(w: WorkerState, fetched: Fetched) -> None:
    transfer = w.transfers[fetched.fetch]
    link = transfer.link
    link.failures = 0
    if not transfer.relay:
        link.relay_spell = 0.0
    # A link that is slow but working keeps the patience that it has turned out to need.
    needed = min(link.patience, 3 * (w.now - transfer.started))
    link.patience = max(PATIENCE * w.settings.lease, needed)

    delivered = set(fetched.values)
    kept, absent, size = [], [], 0
    copies: dict[int, Copied] = {}
    for value in transfer.values:
        if value.state == GONE:
            continue
        if fetched.size:
            bundles.resize(w, value, fetched.size)
            if not delivered:
                bundles.on_oversized(w, value)
                continue
        if value.name not in delivered:
            absent.append(value)
            continue
        kept.append(value.name)
        size += value.size
        w.incoming -= value.size
        arrive(w, value)
        if value.lane is not None:
            graph = value.lane.graph
            if graph not in copies:
                copies[graph] = Copied(graph, [], [])
            copies[graph].tasks.append(value.task)
            copies[graph].assignments.append(value.name)
    _time(w, transfer, size)
    _end(w, transfer, kept)
    w.reports.extend(copies.values())
    if absent:
        w.counters["wrong hints"] += len(absent)
        lose(w, absent, [link.peer.worker])


def _time(w: WorkerState, transfer: Transfer, size: int) -> None:
    """Fetches that overlap share our link, so each is charged only since the last one ended."""
    micros = int(1e6 * (w.now - max(transfer.started, w.fetched_at)))
    w.fetched_at, peer = w.now, transfer.link.peer.worker
    if size >= TIMED_BYTES and not transfer.relay:
        before = w.fetched.get(peer, (0, 0))
        w.fetched[peer] = before[0] + size, before[1] + micros


def on_fetch_failed(w: WorkerState, failed: FetchFailed) -> None:
    transfer = w.transfers[failed.fetch]
    link = transfer.link
    w.counters["fetch failures"] += 1
    again = [value for value in transfer.values if value.state == FETCHING]
    for value in again:
        value.state = TO_WANTED[value.state]
    if again:
        link.queues = {_AGAIN: again + link.queues.pop(_AGAIN, []), **link.queues}
    _end(w, transfer, [])

    if failed.own_fault and link.peer.worker > 0:
        link.retry_at = w.now + RETRY_DELAY
        lose(w, again, [w.settings.worker])
        return
    link.failures += 1
    if failed.timed_out:
        link.patience = min(2 * link.patience, 4 * w.settings.lease)
    else:
        link.retry_at = w.now + RETRY_DELAY
    if transfer.relay or link.peer.worker < 0:
        link.failures = 0
        link.relay_until, link.relay_spell = -NEVER, 0.0
        _give_up_on(w, [link.peer.worker])
    elif failed.timed_out or link.failures > 1:
        w.counters["turns to the relay"] += 1
        w.unreached[link.peer.worker] = None
        link.relay_spell = min(max(2 * link.relay_spell, FIRST_RELAY_SPELL), LONGEST_RELAY_SPELL)
        link.relay_until = w.now + link.relay_spell


def on_try_link(w: WorkerState, order: TryLink) -> None:
    w.instructions.append(Knock(order.peer, PATIENCE * w.settings.lease, order.ballast))


def on_knocked(w: WorkerState, knocked: Knocked) -> None:
    w.links_tried[knocked.peer] = knocked.answered


def on_peers_gone(w: WorkerState, gone: PeersGone) -> None:
    for worker in gone.workers:
        w.peers.pop(worker, None)
    on_peers_silent(w, PeersSilent(gone.workers))


def on_peers_silent(w: WorkerState, silent: PeersSilent) -> None:
    _give_up_on(w, silent.workers)
    for worker in silent.workers:
        link = w.links.pop(worker, None)
        while link is not None and link.transfer is not None:
            w.counters["fetches cut short by a death"] += 1
            _end(w, link.transfer, [])
        w.backlogged.pop(worker, None)


def _give_up_on(w: WorkerState, peers: list[int]) -> None:
    """Lose everything expected from these peers, without looking at what is held here."""
    failed = set(peers)
    expected = [value for run in w.deferred.values() for value in run.inputs] + w.oversized
    for peer in peers:
        link = w.links.get(peer)
        if link is not None:
            expected += link.queued()
            expected += [v for x in (link.transfer, link.passing) if x for v in x.values]
    lost = {
        value.name: value
        for value in expected
        if value.holder in failed and REMOTE <= value.state <= FETCHING
    }
    lose(w, list(lost.values()), sorted({value.holder for value in lost.values()}))


def on_replicate(w: WorkerState, order: Replicate) -> None:
    lane = w.lane(order.graph)
    lane.copied |= not order.surplus
    copied, dropped = Copied(order.graph, [], []), Dropped(order.graph, [], [])
    limit = w.settings.memory_limit
    room = max(limit - w.memory_in_use() + w.stored - w.pinned, SLIGHT * limit)
    for task, name, holder, size in zip(
        order.tasks, order.assignments, order.holders, order.sizes, strict=True
    ):
        value = w.values.get(name)
        here = value is not None and value.state >= MEMORY
        known = value is not None or holder in w.peers or holder < 0
        too_large = order.optional and value is None and size > room
        is_open = w.status == Status.ACTIVE or (w.status == Status.DRAINING and holder == -REMAINS)
        if not here and (not is_open or not known or too_large):
            dropped.tasks.append(task)
            dropped.assignments.append(name)
            continue
        if value is None:
            value = w.values[name] = w.value_type(name, REMOTE, size, holder)
        if not order.surplus:
            w.surplus.pop(name, None)
        elif value.lane is None:
            w.surplus[name] = value
        value.lane, value.task = lane, task
        lane.owned[name] = value
        if here:
            copied.tasks.append(task)
            copied.assignments.append(name)
        elif value.state == REMOTE:
            if holder < 0:
                value.holder = holder
                if holder not in w.links:
                    pack = Peer(holder, str(order.graph), REFUGE * order.sheltered)
                    w.links[holder] = Link(pack, w.settings.lease)
            want(w, value)
    w.reports.extend(report for report in (copied, dropped) if report.tasks)
