"""After one future fails, new calls wait for a running call with which they share a literal.

A sweep calls ``simulate(model, year)``. One long call runs, and another raises. New calls for other
years then stay in the client beside idle slots until the long one ends, with no warning.

Promises: P4, and P65 (a failing call fails only itself and its readers).
Cause: ``client/futures/repeats.py`` takes any call that has one of a pending call's rarest literals
for its repeat, and waits with no limit.
``--control``: no call raises.
"""

import time

import kit
import tidegraph


def simulate(model, year, seconds):
    time.sleep(seconds)
    if model == "broken":
        raise ValueError("no such model")
    return year


def scenario(cluster):
    cluster.start_scheduler("--lease", "15")
    cluster.add_workers(2, slots=2)
    client = cluster.client()
    long = client.submit(simulate, "ocean", 1850, 600)
    other = client.submit(simulate, "land" if kit.CONTROL else "broken", 1900, 0)
    print("the second call gave", repr(other.exception(60))[:80])
    brief = [client.submit(simulate, "ocean", year, 0) for year in range(2000, 2010)]
    began = time.monotonic()
    kit.within(70, lambda: tidegraph.wait(brief))
    done = sum(x.done() for x in brief)
    print(f"{done} of 10 calls of no length are done after {time.monotonic() - began:.1f} s")
    if long.done():
        raise kit.CannotTell("the long call has ended")
    return done == 10


kit.main(scenario)
