"""A dataset that is not random is lost with its workers, if a sibling of its input once raised.

Two collections are persisted together without waiting. One raises, and the dataset is made from the
other. None of the tasks behind it has ever failed.

Promises: P82 (a dataset outlives deaths) and P2 (lost data is made again from its recipe).
Cause: the failed graph is suspended, and so runs nothing. ``suspending.fail_readers`` fails
whatever waits for one of its lost outputs, even one that does not rest on the failed task.
``--control``: the sibling does not raise.
"""

import time

import dask.array as da
import kit

FAILS = not kit.CONTROL


def check(block):
    time.sleep(3)
    if FAILS:
        raise ValueError("a bad station")
    return block


def scenario(cluster):
    cluster.start_scheduler("--lease", "15")
    cluster.add_workers(2, slots=2)
    client = cluster.client()
    lazy = [da.arange(4000, chunks=1000), da.ones(10).map_blocks(check, dtype=float)]
    field, checked = client.persist(lazy, wait=False)
    client.publish_dataset(anomaly=client.persist(field - 7))
    print("the sibling gave", repr(kit.within(60, checked.sum().compute))[:80])

    def read():
        return client.get_dataset("anomaly").sum().compute()

    before = read()
    for worker in cluster.living():
        kit.kill(worker)
    cluster.add_workers(2, slots=2)
    after = kit.within(90, read)
    print(f"before: {before}, after: {after!r}")
    return after == before


kit.main(scenario)
