"""One job's cheap intermediate values fill --drain-space, and a dataset that would fit is lost.

Promises: P82, P118, and operating.md: on the state's disk, work that could be redone "gets at most
half the space, and gives way to irreplaceable data". This program is right on f2495060.

Trigger: plain use, with no --checkpoint-dir. A job has one small `at_most_once` task, and many
ordinary values that do not depend on it. The pool is drained twice, and a dataset of 30% of the
space is published in between.
--control leaves the mark off that task.

Cause: `draining._by_worth` ranks every value of such a graph UNREPEATABLE, `stranding.save` lets
that rank take the whole refuge, and `refuge._evict` counts it as vital.
"""

import os
import time

import dask
import kit

import tidegraph


def draw(number, size):
    return os.urandom(size)


def send_notice():
    return "sent"


def field(number):
    return bytes([number]) * 2_000_000


def wait_for(gate):
    while not os.path.exists(gate):
        time.sleep(0.1)


def combine(notice, _, fields):
    return sum(map(len, fields))


def scenario(cluster):
    cluster.start_scheduler("--drain-space", "100MB")
    cluster.add_workers(2, "--drain-grace", 8, slots=2)
    client, gate = cluster.client(), str(cluster.data / "gate")
    notice = dask.delayed(send_notice if kit.CONTROL else tidegraph.at_most_once(send_notice))()
    fields = [dask.delayed(field)(i) for i in range(45)]
    total = dask.delayed(combine)(notice, dask.delayed(wait_for)(gate), fields)
    job = client.submit(total, detach=True)
    kit.until(lambda: job.progress().done >= 46, 60, "the job's fields")
    cluster.drain()
    cluster.add_workers(2, "--drain-grace", 8, slots=2)
    kit.until(lambda: job.progress().done >= 46, 60, "the job's fields again")
    kept = client.persist([dask.delayed(draw)(i, 3_000_000) for i in range(10)])
    client.publish_dataset(kept, name="ensemble")

    def read():
        return list(client.compute(*client.get_dataset("ensemble")))

    wanted = read()
    cluster.drain()
    print("on the state's disk:", sum(x.stat().st_size for x in cluster.state.rglob("pack-*")), "bytes")
    open(gate, "w").close()
    cluster.add_workers(2, slots=2)
    got = kit.within(70, read)
    print("expected: the 30 MB of kept data as it was")
    print("got:", "that" if got == wanted else repr(got)[:400])
    return got == wanted


kit.main(scenario)
