"""Processor time to read a whole chunk, by Zarr and by an executor's short cut."""

import time
from functools import partial

import numpy as np
import zarr

from benchmarks.support.references import FULL_SIZE, stored
from benchmarks.support.trials import require_right
from benchmarks.workloads.inputs import Inputs
from tidegraph.integrations.in_executor.whole_chunks import WholeChunks
from tidegraph.runtime.executor import heap


def main() -> None:
    heap.tune()
    for megabytes in (1, 50):
        inputs = stored(Inputs.sized(FULL_SIZE / 4, megabytes * 10**6))
        array = zarr.open_array(f"{inputs.folder}/tas.zarr/tas", mode="r")
        starts = range(0, array.shape[0], inputs.chunk_steps)
        chunks = [np.s_[start : start + inputs.chunk_steps, :, :] for start in starts]
        ours = partial(WholeChunks().index, zarr.Array.__getitem__, array)
        require_right(all(np.array_equal(ours(chunk), array[chunk]) for chunk in chunks))
        for name, read in (("Zarr", array.__getitem__), ("in place", ours)):
            began = time.process_time()
            for chunk in chunks:
                read(chunk)
            each = (time.process_time() - began) / len(chunks)
            print(f"{megabytes} MB, {name}: {each * 1e3:.2f} ms")


if __name__ == "__main__":
    main()
