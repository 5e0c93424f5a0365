"""`da.store(x, z.oindex, lock=False)` to a Zarr array in memory returns, and has written nothing.

`held_by` stops at every object of Zarr's, so the array behind `z.oindex` is not seen. On disk, chunks
that two tasks share get no single writer either, and lose values. The control stores to `z` itself.
"""

import sys

import dask.array as da
import numpy as np
import kit
from kit.writers import Cluster, main
import zarr


def check(folder):
    wrong, values = [], np.arange(1.0, 4001.0)
    with Cluster(folder, 2, slots=2) as cluster, cluster.client():
        for where, store in (("in memory", {}), ("on disk", f"{folder}/a.zarr")):
            z = zarr.create_array(store, shape=4000, chunks=2000, dtype="f8")
            da.store(da.from_array(values, chunks=20), z if kit.CONTROL else z.oindex, lock=False)
            if lost := int((z[:] != values).sum()):
                wrong.append(f"{where}, {lost} of 4000 values were not written")
    return "; ".join(wrong)


main(check)
