import dask
import dask.array as da

from tidegraph import Client, LocalCluster


def test_dask_compute_keeps_mixed_collections_in_order() -> None:
    """Left to itself, Dask returns the two arrays side by side."""
    mixed = da.ones(2).sum(), dask.delayed(5), da.ones(3).sum()
    with LocalCluster(workers=1) as cluster, Client(cluster):
        assert dask.compute(*mixed) == (2, 5, 3)
        assert dask.compute(*dask.persist(*mixed)) == (2, 5, 3)
