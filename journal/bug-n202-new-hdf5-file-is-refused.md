# N202: a new HDF5 file in mode `a` is refused after a loss

**Found by** the tests of undoing.

**How it showed.** A task that had kept a mark was killed as it filled a new HDF5 file. Its rerun wrote the whole file, and raised `SkippedFile`. Three tests had met this, and had been given unrecorded marks.

**Cause,** by reading. A file that was opened for adding must have the same bytes again once the rerun has heard from outside. HDF5 and SQLite rewrite their headers.

**In 2cd11efb.** The scripts of T124 and T134 passed with plain marks.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
