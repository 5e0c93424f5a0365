"""Four analysts share a cluster whose workers are killed, frozen and cut off.

Tasks record their own starts and ends, and that record is judged by the promises on sharing.
"""

import os
import random
import time
from ast import literal_eval
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import pytest

from tests.faults.rig import AMPLE, PATIENCE
from tests.faults.tasks import beat
from tests.faults.test_sharing import PROMISED_SECONDS, analyst
from tidegraph import TaskError, at_most_once

STORM, SLOTS, CAP = 60.0, 6, 1
SEED = int(os.environ.get("STORM_SEED", "0"))


class Span(NamedTuple):
    key: tuple
    worker: int
    start: float
    end: float  # when it was last known to be running


def read_spans(path):
    beats = map(literal_eval, path.read_text().splitlines())
    return [Span(*run, end) for run, end in {line[:3]: line[3] for line in beats}.items()]


def storm(rig, rng):
    """Gives the time of each fault, and the worker that it hit."""
    faults, end = [], time.time() + STORM
    while time.time() < end:
        time.sleep(rng.uniform(8, 16))  # long enough for a user to go without
        victim = rng.choice([w for w in rig.workers if w.process.poll() is None])
        began, kind = time.time(), rng.choice(["kill", "freeze", "cut"])
        if kind == "kill":
            victim.kill()
            rig.add_worker("--slots=2", link=True)
        else:
            (victim.freeze if kind == "freeze" else victim.link.cut)()
            time.sleep(rng.uniform(2, AMPLE / 2))
            (victim.thaw if kind == "freeze" else victim.link.heal)()
        faults.append((kind, victim.pid, began, time.time()))
    return faults


@pytest.mark.slow
@pytest.mark.parametrize("side_effects", [False, True])
def test_shares_and_caps_hold_while_workers_fail(rig, side_effects):
    rig.start()
    rig.add_workers(SLOTS // 2, "--slots=2", link=True)
    clients = {name: analyst(rig, name) for name in ("hog", "small", "capped", "once")}
    rig.command("user", "cap", "capped", f"--slots={CAP}")
    time.sleep(2)  # for the cap to take effect
    record, calm = rig.folder / "beats", rig.folder / "calm"

    def keep_submitting(name, function, count, seconds, pause):
        """Gives each graph's seconds, and its error."""
        outcomes = []
        while not calm.exists():
            began, error, number = time.time(), None, len(outcomes)
            graph = {(name, number, i): (function, record, seconds, i) for i in range(count)}
            try:
                answer = clients[name].submit(graph, list(graph)).result(PATIENCE)
                assert list(answer) == list(range(count))
            except TaskError as raised:
                error = raised
            outcomes.append((began, time.time(), error))
            time.sleep(pause)
        return outcomes

    long = {("hog", i): (beat, record, 10 * STORM, i, calm) for i in range(2 * SLOTS)}
    hog = clients["hog"].submit(long, list(long), side_effects=side_effects)
    time.sleep(2)  # for it to fill every slot
    with ThreadPoolExecutor() as pool:
        small = pool.submit(keep_submitting, "small", beat, 5, 0.0, 3)
        capped = pool.submit(keep_submitting, "capped", beat, 12, 0.3, 0)
        once = pool.submit(keep_submitting, "once", at_most_once(beat), 3, 1.0, 3)
        try:
            faults = storm(rig, random.Random(SEED))
        finally:
            calm.touch()
    assert list(hog.result(PATIENCE)) == list(range(2 * SLOTS))
    spans, kills = read_spans(record), [fault for fault in faults if fault[0] == "kill"]
    waits = [end - began for began, end, _ in small.result()]
    print(faults, f"{len(spans)} runs, {rig.count('preemptions')} preemptions, waits of {waits}")

    assert rig.count("extra slots lent" if side_effects else "preemptions"), "nothing was tested"
    assert not (side_effects and rig.count("preemptions"))
    assert len(rig.deaths()) == len(kills)
    assert not any(error for *_, error in small.result() + capped.result())
    assert max(waits) < PROMISED_SECONDS
    for began, end, error in once.result():
        assert not error or any(began < until and since < end for *_, since, until in kills)

    def was_away(span):
        """Speculation does not wait for a silent worker's run to stop."""
        return any(w == span.worker and a < span.end and span.start < b for _, w, a, b in faults)

    for span in spans:
        earlier = [x for x in spans if x.key[0] == span.key[0] and x.start < span.start]
        beside = [x for x in earlier if x.end > span.start and not was_away(x)]
        assert not [x for x in beside if x.key == span.key], "its old run had not stopped"
        assert span.key[0] != "capped" or len(beside) < CAP
        assert span.key[0] != "once" or span.key not in [x.key for x in earlier]
    for client in clients.values():
        client.close()
