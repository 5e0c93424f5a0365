"""The tests of Dask's that pass on its local scheduler and fail on Tidegraph, and why.

Each is given by its module and name, with how many of its cases fail and some words of the error.
"""

from typing import NamedTuple


class Known(NamedTuple):
    test: str
    cases: int
    error: str
    why: str


_MEMORY = "its own copy"
_LOCK = "cannot pickle '_thread.lock'"
_DISK = "shuffles through files"

IMPOSSIBLE = [
    # They look for a task's side effect in the test's own memory.
    Known("array_core::test_store", 1, _MEMORY, "expects its numpy arrays to be filled"),
    Known("array_core::test_store_regions", 1, _MEMORY, "expects its numpy arrays to be filled"),
    Known("array_core::test_store_compute_false", 1, _MEMORY, "expects its arrays to be filled"),
    Known("array_core::test_zarr_existing_array", 1, _MEMORY, "reads back a Zarr store in memory"),
    Known("array_core::test_zarr_regions", 1, _MEMORY, "reads back a Zarr store in memory"),
    Known("array_core::test_zarr_to_zarr_shards", 3, _MEMORY, "reads back a Zarr store in a dict"),
    Known("array_core::test_store_delayed_target", 1, "a lock", "a task must add to its dict"),
    Known("array_core::test_store_locks_count_calls", 2, _MEMORY, "counts uses of its own lock"),
    Known("array_core::test_store_sources_unoptimized_nocompute", 1, _MEMORY, "counts calls"),
    Known("array_core::test_from_array_getitem", 2, "False is True", "a task must set its flag"),
    Known("array_core::test_from_array_with_lock", 2, "DID NOT RAISE", "holds a thread lock here"),
    Known("array_core::test_store_locks_failure_lock_released", 1, _LOCK, "counts uses of a lock"),
    Known("array_core::test_store_locks_one_lock_two_stores", 1, _LOCK, "counts uses of a lock"),
    Known("array_core::test_store_locks_no_lock", 1, _LOCK, "counts threads inside its object"),
    Known("xarray::test_shared_tasks", 2, _LOCK, "counts calls in a local variable"),
    Known("bag::test_to_delayed_optimize_graph", 1, "0 == 1", "counts calls in a local variable"),
    # They need a result to be the very object that went in.
    Known("bag::test_bag_with_single_callable", 1, "", "a lambda equals only itself"),
    Known(
        "bag::test_repartition_partition_size_complex_dtypes",
        1,
        "truth value",
        "`==` on lists of arrays raises unless the arrays are the same objects",
    ),
    # Their graphs hold something that cannot leave the process.
    Known("bag::test_reductions_are_lazy", 1, "'generator'", "holds a live generator"),
    Known("array_core::test_store_locks_dont_assume_threadsafe", 1, "a lock", "holds a Lock"),
    Known("array_core::test_h5py_newaxis", 1, "h5py", "reads a file that it has open to write"),
    Known("array_core::test_to_hdf5", 1, "HDF5", "writes through the test's own open file"),
]
"""No scheduler that runs tasks in other processes could pass these."""

ONLY_IF_WRONG = [
    Known("array_core::test_store_kwargs", 1, _MEMORY, "never looks at its numpy target"),
    Known("array_core::test_store_method_return", 2, _MEMORY, "never looks at its numpy target"),
    Known("array_core::test_store_multiprocessing_lock", 1, _MEMORY, "never looks at its target"),
]
"""Other processes can pass these only by filling a copy, and so silently dropping the write."""

ONLY_ON_ONE_MACHINE = [
    Known("bag::test_bag_groupby_none", 2, _DISK, "asks for the disk shuffle"),
    Known("bag::test_bag_groupby_dataclass", 4, _DISK, "asks for the disk shuffle"),
    Known("bag::test_temporary_directory", 1, "assert False", "looks for the disk shuffle's files"),
    Known("bag::test_groupby_with_indexer", 1, "not callable", "only that shuffle takes an index"),
    Known("bag::test_msgpack_unicode", 1, "not callable", "only that shuffle takes an index"),
    Known("bag::test_groupby_with_npartitions_changed", 1, "3 == 1", "only that shuffle obeys it"),
    Known("array_core::test_memmap", 1, _MEMORY, "writers must share one machine's page cache"),
]
"""Processes on one machine could pass these, and on several would silently lose data.

Tidegraph refuses them on a local cluster too, so that what works there works on a shared one.
"""

KNOWN = [*IMPOSSIBLE, *ONLY_IF_WRONG, *ONLY_ON_ONE_MACHINE]
