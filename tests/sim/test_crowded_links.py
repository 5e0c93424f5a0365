"""What a graph waits for does not queue behind bulk traffic, nor behind its own backups."""

from dataclasses import replace

import pytest

from tidegraph.core.scheduler import tuning
from tidegraph.core.worker import WorkerCore
from tidegraph.core.worker.fetching import FETCH_BYTES, MAX_TRANSFERS
from tidegraph.protocol.control import Assign, Cancel, Peer, Peers, Ping, Replicate
from tidegraph.protocol.worker_io import Fetch, Fetched, FromScheduler, Keep, WorkerSettings
from tidegraph.sim.large import Scenario, simulate

MB = 1_000_000
PEERS = list(range(2, 2 + 3 * MAX_TRANSFERS))


def fetches(core, stimulus):
    return [order for order in core.step(0.0, [stimulus]) if isinstance(order, Fetch)]


def copying_from(holders):
    core = WorkerCore(WorkerSettings(1, 4, 1 << 40, 15.0))
    peers = Peers([Peer(n, f"w{n}", f"host{n}") for n in PEERS])
    names = list(range(1, 1 + len(holders)))
    copies = Replicate(7, names, names, holders, [FETCH_BYTES] * len(names), False)
    return core, fetches(core, FromScheduler([Ping(0.0, 0.0), peers, copies]))


def reading(value, holder):
    return FromScheduler(
        [Assign(8, 2 * value, [value], [0], [1], [value], [holder], [FETCH_BYTES])]
    )


def test_an_input_is_fetched_at_once_though_many_links_wait_for_their_turns():
    core, begun = copying_from(PEERS)
    assert len(begun) == MAX_TRANSFERS
    assert [order.values for order in fetches(core, reading(1000, PEERS[-1]))] == [[1000]]


def test_a_stream_of_inputs_leaves_every_other_turn_to_the_rest():
    core, (order,) = copying_from([2] * 4)
    for value in range(1000, 1004):
        assert not fetches(core, reading(value, 2))
    asked = []
    for _ in range(6):
        (order,) = fetches(core, Fetched(order.fetch, order.values))
        asked += order.values
    assert asked == [1000, 2, 1001, 3, 1002, 4]


def reading_much(value, holder):
    order = Assign(9, 2 * value, [value], [0], [1], [value], [holder], [20 * FETCH_BYTES])
    return FromScheduler([order])


def test_small_inputs_pass_a_long_transfer_one_fetch_at_a_time():
    core, _ = copying_from([])
    (long,) = fetches(core, reading_much(500, 2))
    (small,) = fetches(core, reading(1000, 2))
    assert small.values == [1000] and not fetches(core, reading(1001, 2))
    assert not fetches(core, reading_much(501, 2))
    assert [x.values for x in fetches(core, Fetched(small.fetch, small.values))] == [[1001]]
    assert not fetches(core, Fetched(long.fetch, long.values))


def test_a_long_transfer_ends_once_its_reader_is_cancelled():
    core, _ = copying_from([])
    (long,) = fetches(core, reading_much(500, 2))
    assert Keep(long.fetch, []) in core.step(0.0, [FromScheduler([Cancel(9, 1, [1000])])])
    assert [x.values for x in fetches(core, reading_much(501, 2))] == [[501]]


@pytest.mark.slow
def test_less_is_copied_of_what_is_made_from_a_value_that_many_workers_have(monkeypatch):
    monthly = Scenario("monthly", 12_000, size=32 * MB, partial_size=4 * MB, link_rate=2e8)
    report = simulate(monthly := replace(monthly, workers=32, slots=2, memory=24_000 * MB))
    monkeypatch.setattr(tuning, "WIDESPREAD", 1000)
    assert report.outcome == "ok" and report.copied < 0.9 * simulate(monthly).copied


def test_workers_that_are_all_slow_to_meet_cost_an_exchange_only_that_time():
    rechunk = Scenario("rechunk", 800, workers=40, size=50 * MB, link_rate=6e7, give_up=100)
    quick, slow = simulate(rechunk), simulate(replace(rechunk, meeting=0.1))
    assert slow.outcome == "ok" and not slow.counters.get("workers isolated")
    assert slow.seconds - quick.seconds == pytest.approx(39 * 0.1, rel=0.3)
