# T160: a lost run's half-written shard counted as present

**Found** by reading, after [T153](bug-t153-partly-written-cell-passes-as-filled.md).

**How it showed.** A run was lost after one chunk of a shard. Its rerun wrote the other shards, or one more chunk, and succeeded. The rest read as fill values. A remote array passed for mended in the same way.

**Cause.** An array was judged by its keys, and a shard has one as soon as any of its chunks is written.

**Fix.** A sharded array is judged by its chunks: those that the run wrote, and those in each shard's index (`executor/shards.py`).

**Cost.** A small read for each shard, when a half-written array is judged. As without shards, a chunk of only fill values counts as missing unless this run wrote it.

**Test.** `test_nor_does_part_of_a_shard` and `test_so_is_one_with_half_a_shard`.
