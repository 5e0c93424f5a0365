"""After a drain that saved everything, ``tidegraph status`` says that the values were lost.

Breaks P128. Under "Recently gone", the worker has "it drained" beside a count of "values lost",
exactly as after a drain that did lose them. So an operator cannot tell whether a drain worked.
``repair.review`` records the loss before it looks for a pack.

--control leaves another worker to take the values.
"""

from kit import CONTROL, CannotTell, Cluster, verdict

PUBLISH = """
    import os
    import dask
    from tidegraph import Client

    with Client(progress=False) as client:
        parts = [dask.delayed(os.urandom, pure=False)(100_000) for _ in range(8)]
        client.publish_dataset(parts=client.persist(parts))
        print(hash(dask.compute(*client.get_dataset("parts"))))
"""
READ = """
    import dask
    from tidegraph import Client

    with Client(progress=False) as client:
        print(hash(dask.compute(*client.get_dataset("parts"))))
"""


def main():
    seed = {"PYTHONHASHSEED": "0"}
    with Cluster() as cluster:
        cluster.start_scheduler("--checkpoint-dir", cluster.root / "checkpoints")
        (worker,) = cluster.start_workers(1, "--drain-grace", "8")
        before = cluster.script(PUBLISH, env=seed)
        if CONTROL:
            cluster.start_workers(1)
        worker.terminate()
        worker.wait(60)
        cluster.start_workers(1)
        if cluster.script(READ, env=seed) != before:
            raise CannotTell("the data was really lost")
        print(cluster.cli("status").stdout.partition("Recently gone")[2])
        lost = sum(death["lost_values"] for death in cluster.status()["deaths"])
    if lost:
        print(f"BUG: {lost} values are reported lost, and none is")
    return not lost


verdict(main)
