# N130: a mended remote array with an empty chunk is refused

**Found by** an independent tester. It came with T149's fix, and was never released.

**How it shows.** A task is refused a half-written array on S3. The script assigns all of it, with one chunk of zeros, and tasks are still refused. So are they if the cancelled task had written its array whole, since no remote store can be touched.

**Cause.** `remote_files._judge` wants as many chunks as are due, but Zarr stores none that has only fill values.

**Test.** `tests/bugs/writers/mended_array_with_an_empty_chunk_is_refused.py`.
