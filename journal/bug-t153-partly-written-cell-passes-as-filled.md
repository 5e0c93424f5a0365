# T153: a partly written Zarr shard or chunk passed as filled

**Found** from a lead about shards.

**How it showed.** After a failed lazy append, one step of one chunk was written. The rest of its shard, and the chunk's other steps, were then read as fill values with no error.

**Cause.** `unfilled` refused a cell only if all of its part of the stretch was blank.

**Fix.** Each step of each chunk is judged by itself, within a shard too.

**Cost.** While the record stands, a step that was written as nothing but fill values is refused, as a whole such chunk already was.

**Test.** `test_a_partly_written_cell_does_not_pass_as_filled`.
