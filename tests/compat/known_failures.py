"""The tests of Dask's that pass on its local scheduler and fail on Tidegraph, and why.

Each is given by its module and name, with how many of its cases fail and some words of the error.
"""

from typing import NamedTuple


class Known(NamedTuple):
    test: str
    cases: int
    error: str
    why: str


_LOCK = "cannot pickle '_thread.lock'"

IMPOSSIBLE = [
    # They look for a task's side effect in the test's own memory.
    Known("array_core::test_store_sources_unoptimized_nocompute", 1, "0 == 4", "counts calls"),
    Known("array_core::test_from_array_getitem", 2, "False is True", "a task must set its flag"),
    Known("array_core::test_from_array_with_lock", 2, "DID NOT RAISE", "holds a thread lock here"),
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
    Known("array_core::test_h5py_newaxis", 1, "h5py", "reads a file that it has open to write"),
]
"""No scheduler that runs tasks in other processes could pass these."""

DELIBERATE = [
    Known("bag::test_temporary_directory", 1, "assert False", "looks for the disk shuffle's files"),
    Known("shuffle::test_disk_shuffle_with_unknown_compression", 1, "DID NOT RAISE", "no files"),
    Known("multi::test_merge_asof_with_empty", 1, "is longer", "Dask drops its surplus results"),
    Known(
        "xarray::test_xarray_blockwise_fusion_store",
        1,
        "got 2 but expected 3",
        "a delayed Zarr write is optimised as an array is, which fuses its last task too",
    ),
]
"""They expect the disk shuffle itself, a task more, or an answer that is right only by luck."""

KNOWN = [*IMPOSSIBLE, *DELIBERATE]
