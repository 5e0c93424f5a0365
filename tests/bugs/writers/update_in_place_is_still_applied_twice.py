"""An update in place of a Zarr array is still applied twice after a kill (T9), for three readers.

  (default)  `from_array(z, getitem=...)` in one Dask chunk, which is fused under a key that is no tuple
  --global   `map_blocks` of a function that names the array as a global of the script or notebook
  --delayed  `da.from_delayed(dask.delayed(read)(z, ...))`

The control reads it with `from_zarr`. That is noticed, and the graph fails loudly.
"""

import sys
from pathlib import Path

import dask
import dask.array as da
import numcodecs
import numpy as np
import kit
from kit.writers import Cluster, main
import zarr

SIZE = 20_000
Z = None


def read_global(at):
    return Z[at[0] : at[-1] + 1]


def read(at, source):
    return source[at[0] : at[-1] + 1]


def so_far(stop):
    """From the chunks' files, since reading the array would wait for the write."""
    chunks = [Path(Z.store.root, "c", str(n)).read_bytes() for n in range(stop // 10)]
    return np.frombuffer(b"".join(map(numcodecs.Zstd().decode, chunks)), int)


def check(folder):
    global Z
    Z = zarr.create_array(f"{folder}/a.zarr", data=np.full(SIZE, 10), chunks=(10,))
    numbers, meta = da.arange(SIZE, chunks=SIZE), np.empty(0, int)
    if kit.CONTROL:
        x = da.from_zarr(Z, chunks=SIZE)
    elif "--delayed" in sys.argv:
        x = da.from_delayed(dask.delayed(read)((0, SIZE - 1), Z), (SIZE,), meta=meta)
    elif "--global" in sys.argv:
        x = numbers.map_blocks(read_global, meta=meta)
    else:
        x = da.from_array(Z, SIZE, getitem=lambda array, index: array[index])
    with Cluster(folder, 1) as cluster, cluster.client() as client:
        job = client.submit(da.store(x + 1, Z, lock=False, compute=False))
        kit.until(lambda: (so_far(200) != 10).any())
        cluster.kill(cluster.workers[0])
        if (so_far(SIZE) == 11).all():
            raise kit.HarnessError("the kill came too late")
        cluster.add_worker()
        try:
            job.result(timeout=50)
        except TimeoutError:
            raise
        except Exception as error:
            print("the write failed loudly, which is allowed:", str(error)[:150])
            return None
        found = dict(zip(*(part.tolist() for part in np.unique(Z[:], return_counts=True))))
        if set(found) != {11}:
            return f"the write returned; every value should be 11, and they are {found}"


main(check)
