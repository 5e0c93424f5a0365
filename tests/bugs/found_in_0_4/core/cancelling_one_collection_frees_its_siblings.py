"""``client.cancel(x)`` also destroys a finished ``y`` that was persisted in the same call.

That call is how a user of Dask distributed frees one collection. Here every later read of ``y``
raises ``GraphLost``, though the script still has it.

Promises: P14 and P15 (a persisted value is kept once it is reported), and from-dask's rule that
data which was persisted together is dropped "once you have none of it".
Cause: ``waiting.handles_in`` gives the whole job for any chunk, and ``Client.cancel`` cancels that.
``--control``: the two are persisted apart.
"""

import dask.array as da
import kit


def scenario(cluster):
    cluster.start_scheduler("--lease", "15")
    cluster.add_workers(2)
    client = cluster.client()
    lazy = [da.ones(1000, chunks=100), da.arange(1000, chunks=100)]
    scratch, kept = map(client.persist, lazy) if kit.CONTROL else client.persist(lazy)
    before = kept.sum().compute()
    client.cancel(scratch)
    after = kit.within(60, kept.sum().compute)
    print(f"before: {before}, after: {after!r}")
    return after == before


kit.main(scenario)
