# N130: a whole remote array is refused as half written

**Found by** an independent tester, in [T149](bug-t149-retries-read-a-half-array-on-s3.md)'s fix.

**How it shows.** A script mends an array in place, and one chunk has only fill values. Or the cancelled task had in fact finished the array. Tasks that read it raise every time.

**Cause.** Zarr stores no such chunk, so it looks like one that was never written. And chunks that are all there may each be half written.

**Still open.** Nothing in the store tells these apart. Locally its user can touch it, but fsspec's `touch` empties an object. So the error now asks for an empty `.NAME.whole` beside it, which counts if it is no older than any part.

**Test.** `tests/bugs/writers/mended_array_with_an_empty_chunk_is_refused.py`. `test_and_so_is_what_it_fills_in_place` is expected to fail. `test_a_half_array_is_refused_until_it_is_mended` has the way out.
