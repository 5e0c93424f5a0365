"""A dataset that a nightly script updates leaves every old version in --checkpoint-dir.

Breaks P82 (a dataset is kept "until unpublished"), and in the end P118, as the folder fills.

Each night's script adds to the dataset, and publishes the result with override=True. The old
version's graph stays, as the recipe of the new one. Its values are released, but its packs are
deleted only by the rounds of ``generations``, which follow the loop of one client alone.

--control makes each version afresh.
"""

import time

from kit import CONTROL, Cluster, verdict

SIZE, NIGHTS = 20_000_000, 8
NIGHT = """
    import sys, time
    import dask.array as da
    from tidegraph import Client

    with Client(progress=False) as client:
        old = client.get_dataset("totals", None) if sys.argv[1] == "update" else None
        if old is None:
            old = da.random.default_rng().random(2_500_000, chunks=625_000)
        client.publish_dataset(totals=(old + 1).persist(), override=True)
        time.sleep(2)
"""


def main():
    with Cluster() as cluster:
        packs = cluster.root / "checkpoints"

        def copies():
            return round(sum(x.stat().st_size for x in packs.glob("*/*/*.pack")) / SIZE, 1)

        cluster.start_scheduler("--checkpoint-dir", packs)
        cluster.start_workers(2)
        for night in range(NIGHTS):
            cluster.script(NIGHT, "afresh" if CONTROL else "update")
            print(f"after night {night + 1}: {copies()} copies")
        time.sleep(35)
        held = sum(user["held_bytes"] for user in cluster.status()["users"]) / SIZE
        print(f"35 s later: {(kept := copies())} copies on storage, and {held:.1f} on workers")
    if kept > 4:
        print("BUG: the replaced versions pile up")
    return kept <= 4


verdict(main)
