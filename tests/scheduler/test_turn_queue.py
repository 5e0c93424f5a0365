"""Who is refused a turn, and for how long, after an earlier writer has fallen silent."""

import msgspec
import pytest

from tidegraph.core.doubts import STRAY_SECONDS
from tidegraph.core.turns import TurnQueue
from tidegraph.protocol.turns import Exposure, Risk, TurnEntry, Writer
from tidegraph.runtime.scheduler.state.ledger import Ledger
from tidegraph.writes.addresses import as_targets

LEASE = 10
WORKER = Writer("worker-1", "a", "a:1", 1)


def entry(name, box=(), risk=Risk.CERTAIN):
    targets, caller = as_targets({"gs:/b/a": list(box)}, ()), Writer(f"call-{name}", "b", "")
    return TurnEntry(name, 1, "ada", caller, targets, True, Exposure(targets, risk, risk))


def writing(risk=Risk.CERTAIN):
    (queue := TurnQueue(LEASE)).add(entry("old", [(0, 3)], risk))
    queue.graph_began("old")
    queue.running_on("old", {WORKER: risk}, {1})
    queue.let_go("old")
    return queue


def finish(queue):
    queue.running_on("old", {}, {1})
    queue.graph_ended("old", may_yet_write=False)


def wait(queue, seconds, heard=()):
    for _ in range(int(seconds)):
        queue.tick(1.0, heard)


def verdict(queue, box=()):
    queue.add(new := entry("new", box))
    if (turn := queue.turns.get("new")) is None:
        return "refused"
    queue.let_go("new")
    if not turn.is_held:
        return "waits"
    return "wary" if queue.doubts.caution(new.exposure).is_wary else "granted"


def test_a_graph_whose_runs_all_finished_leaves_no_doubt():
    finish(queue := writing())
    queue.worker_left(WORKER, is_dead=False)
    assert verdict(queue) == "granted"


@pytest.mark.parametrize(
    ("risk", "is_dead", "expected"),
    [
        (Risk.CERTAIN, False, "refused"),
        (Risk.CERTAIN, True, "wary"),
        (Risk.AVOIDABLE, False, "wary"),
    ],
)
def test_only_a_silent_writer_outlasts_its_requests(risk, is_dead, expected):
    (queue := writing(risk)).worker_left(WORKER, is_dead=is_dead)
    finish(queue)
    assert (verdict(queue), verdict(queue, [(4, 9)])) == (expected, "granted")
    wait(queue, STRAY_SECONDS + 1)
    assert verdict(queue) == ("granted" if is_dead else expected)


@pytest.mark.parametrize("speaks", [False, True])
def test_a_superseded_run_keeps_the_turn_until_its_worker_speaks_or_goes(speaks):
    (queue := writing()).taken_from("old", WORKER, Risk.CERTAIN)
    finish(queue)
    wait(queue, 1, heard={1})  # which it may have said before it was told
    wait(queue, 3)
    assert verdict(queue) == "waits"
    wait(queue, 1, heard={1} if speaks else ())
    queue.worker_left(WORKER, is_dead=False)
    assert verdict(queue) == ("granted" if speaks else "refused")


def test_what_a_writer_sent_on_waking_is_given_a_lease_to_arrive():
    (queue := writing()).worker_left(WORKER, is_dead=False)
    finish(queue)
    queue.returned(WORKER.name)
    assert verdict(queue) == "waits"
    wait(queue, LEASE)
    assert verdict(queue) == "wary"


def test_a_doubt_is_saved_before_its_workers_lease_ends():
    wait(queue := writing(), LEASE - 1)
    ledger, successor = Ledger(0), TurnQueue(LEASE)
    for note in queue.notes:
        ledger.enter(note)
    saved = msgspec.msgpack.decode(msgspec.msgpack.encode(ledger), type=Ledger)
    successor.doubts.restore(saved.doubts["old"])
    assert verdict(successor) == "refused"


@pytest.mark.parametrize("rests", [False, True])
def test_a_silent_client_is_doubted_only_while_it_sends_requests_of_its_own(rests):
    (queue := TurnQueue(LEASE)).add(entry("old", risk=Risk.NONE))
    queue.renew("old", Risk.CERTAIN)
    queue.renew("old", Risk.NONE if rests else Risk.AVOIDABLE)
    queue.abandon("old")
    assert verdict(queue) == ("granted" if rests else "refused")
    queue.let_go("old")
    wait(queue, LEASE)
    assert verdict(queue) == ("granted" if rests else "wary")
