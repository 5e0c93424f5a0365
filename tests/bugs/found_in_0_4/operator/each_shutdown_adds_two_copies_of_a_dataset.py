"""Each time that the site is shut down, --checkpoint-dir gains two more copies of every dataset.

Breaks operating.md's account of the room that checkpoints need, and in the end P82 and P118.

If the scheduler is stopped before the workers, each holder saves its copy unasked, though the
dataset is in the folder already. ``storage.on_bequeathed`` points the values at the newest pack.
Nothing calls ``delete_packs`` for a finished graph, so the others stay until it is unpublished.

--control stops the workers first.
"""

import time

from kit import CONTROL, Cluster, until, verdict

SIZE = 20_000_000
PUBLISH = """
    import os
    import dask
    from tidegraph import Client

    with Client(progress=False) as client:
        parts = [dask.delayed(os.urandom, pure=False)(5_000_000) for _ in range(4)]
        client.publish_dataset(parts=client.persist(parts))
"""
READ = """
    import dask
    from tidegraph import Client

    with Client(progress=False) as client:
        dask.compute(*map(dask.delayed(len), client.get_dataset("parts")))
"""


def main():
    with Cluster() as cluster:
        packs = cluster.root / "checkpoints"

        def copies():
            return round(sum(x.stat().st_size for x in packs.glob("*/*/*.pack")) / SIZE, 1)

        cluster.start_scheduler("--checkpoint-dir", packs)
        cluster.start_workers(2, "--drain-grace", "4")
        cluster.script(PUBLISH)
        until(lambda: copies() >= 1, 30, "the dataset's checkpoint")
        for night in range(3):
            time.sleep(3)
            if CONTROL:
                cluster.drain_all()
            cluster.stop_scheduler()
            cluster.drain_all()
            cluster.start_scheduler("--checkpoint-dir", packs)
            cluster.start_workers(2, "--drain-grace", "4")
            cluster.script(READ, name="read")
            print(f"after night {night + 1}: {copies()} copies")
        time.sleep(35)
        print(f"35 s later: {(kept := copies())} copies")
    if kept > 3:
        print("BUG: the copies pile up")
    return kept <= 3


verdict(main)
