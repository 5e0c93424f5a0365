# T227: a filled array loses its metadata

**Found by** an independent tester.

**How it showed.** A task created a Zarr array and went on. Another graph filled it with `da.store`, and returned. The task was killed, and its rerun raised `SkippedFile`. The chunks were there, but the array could not be opened.

**Cause,** by reading. The chunks keep the folder, but nothing records that they rest on `zarr.json`, which is set aside.

**In 2cd11efb.** The lost task raised too, but the array was whole.

**Fixed.** An array counts as one file, so a run is not undone if anybody else has put something in one that it had begun.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
