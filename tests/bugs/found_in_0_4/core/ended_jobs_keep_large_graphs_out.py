"""Once ended detached jobs fill the scheduler's budget, a large graph waits for any running task.

They are kept for a day, and count in full against ``--memory-budget``. A graph of over 10,000 tasks
and edges then waits beside idle slots for as long as anybody has anything running, here another
user's single task, whose end frees nothing. It is then let in over the budget all the same.
The budget is scaled down: the default 12 GiB is about one night of the brief's graphs.

Promises: P4 and P85 (a graph ends in time whatever others submit).
Cause: ``lifecycle._room_will_come`` counts every advancing graph as room that will come, however
small it is, and a shelved job keeps its footprint.
``--control``: the ended jobs are freed first.
"""

import operator
import time

import kit
import tidegraph

TASKS = 40_000


def graph(salt):
    return {("x", i): (operator.add, i, salt) for i in range(TASKS)} | {
        "sum": (sum, [("x", i) for i in range(TASKS)])
    }


def scenario(cluster):
    cluster.start_scheduler("--memory-budget", "20MB")
    cluster.add_workers(2, slots=2)
    cluster.command("user", "add", "grace", "-o", file := cluster.file.with_name("grace.json"))
    ada, grace = cluster.client(), tidegraph.Client(file, progress=False)
    ended = [None] * 8
    for salt in range(8):
        ended[salt] = ada.submit(graph(salt), "sum", detach=True)
        ended[salt].result(120)
    for job in ended if kit.CONTROL else ():
        job.cancel()
    long = grace.submit(time.sleep, 600)
    time.sleep(3)
    began = time.monotonic()
    got = kit.within(75, lambda: ada.get(graph(9), "sum"))
    print(f"after {time.monotonic() - began:.1f} s: {got!r}")
    print(cluster.command("status").stdout)
    if long.done():
        raise kit.CannotTell("the long call has ended")
    return got == sum(range(TASKS)) + 9 * TASKS


kit.main(scenario)
