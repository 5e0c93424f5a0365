# V4: `set_index` divides rows otherwise than a serial run (mostly refused where it cannot be matched)

**Found by:** An independent tester.

**How it showed.** After a merge, or a `persist`, a seeded `sample` of the result picked other rows.

**Cause.** Dask seeds its sample of quantiles with the name of the expression. We changed a merge's shuffles so that they need not send their indexes, which changed that name. A persisted frame is named after its keys and its partitions, which here are handles. Dask's digest of a partition also depends on how it lies in memory.

**Fix.** A merge's expression is left alone. While divisions are chosen, a persisted frame is given its serial name (`graph/dask/serial_names.py`):

- Its keys are Dask's own. Frames are optimised together as `dask.persist` would, and only then fused. That holds with `wait=False` too.
- The workers digest its partitions as Dask would. A shuffle now gives its outputs the blocks that pandas would.
- The order of fused steps depends on their names, so a frame's steps are fused again once the names of the frames that it read are known.
- A frame from `from_dask_array` is named after its tasks, and Dask fuses persisted chunks into those. So Dask builds it again, on the digests of the chunks.
- The digest of text covers each Arrow chunk, and the whole of each buffer that the chunk is a slice of. So in a graph that persists a frame, a column that travels keeps its token (`values/arrow_tokens.py`): it keeps its chunks, and a buffer that was cut ends with the digest of the whole. Its shuffles take Dask's route, and send slices of what Dask would slice.
- A frame from a persisted bag is built again in the same way, on its partitions' tokens. So is one from `dask.optimize` of a persisted frame, and one from an array or a bag that went through exchanges, on the tasks that Dask would have had for those. A grouped bag has Dask's name for that. All of this is done only when divisions are chosen, except that a name which needs no digests is also learnt when a frame that was made from it is persisted.
- An array that is assigned as a column, or added to one, is given the frame's index, and is named after that index's tasks too. So those are made again as Dask would have them, shuffles and persisted partitions included. An independent tester suspected this. It was compared with serial runs on 12 kinds of frame and 4 of array. A bag of dataclasses was suspected too, but had the serial divisions in seven forms.

The rule for text replaced an earlier fix, which made a frame again in the client. That served only small frames from `from_pandas` with no function of the user's, and an independent tester found that a merge with a persisted table escaped it too. It also caused [H33](bug-h33-loop-of-persists-is-replayed.md) and [N48](bug-n48-frame-keeps-its-inputs.md). The new rule was compared with serial runs on 11 sources and 28 operations: files, `from_map`, nulls, nested types, shuffles in stages, merges and repartitions.

**What that left.** The rows are all there and in order, but partitions may end elsewhere:

- After a cast of a slice between Arrow's `string` and `large_string`. Of 25 operations on 8 types, it alone gave another digest. Arrow fills the new offsets with a zero for each earlier row of the whole, and counts from the whole's first byte, so only a copy as large as the whole gives the same.
- After exchanges of over 10,000 pieces in all. The serial name is a digest of Dask's own tasks for them. For a permutation of 400 chunks, building those and the frame took the client 34 s and 316,000 tasks, against 1.5 s and 1,601, and that grows with the square of the chunks.
- If a frame that was made from a persisted bag or `dask.optimize`, or by assigning an array to one with persisted data, is itself persisted before `set_index`. Its name would have to be learnt at every such `persist`, or else its inputs kept, which is N48. We tried that for bags, and it gave the serial divisions. But Dask takes 23 µs for each record's token, which every program that drops such a bag would pay, whether or not it ever sorts.
- For a persisted bag of named tuples, which Dask takes for tasks. Its optimiser builds each of those again from its arguments, so nothing can stand for a partition.
- For a frame made from an array of a persisted frame. That frame's name is in the array's, and so in those of all that is made from it, which cannot be worked out again later. We tried giving the frame its serial name when the array is made. The array then had the serial name, though the divisions still differed, since its partitions are fused into the next frame's tasks. And `to_dask_array` had to wait for every partition of a `persist(wait=False)`, which is [H29](bug-h29-persisting-a-part-digests-the-whole.md) again.
- For a frame made from text that `compute` returned. Seals would serve, if the client's own `tokenize` read them. But Dask's token leaves out where a slice begins, so two equally long slices of one column would then be one frame to Dask, as they are serially. That gives wrong rows, which is worse.
- With Dask 2025.4, whose own `persist` fetches copies of the partitions to the client.

**Test.** `test_set_index_chooses_the_serial_divisions`, whose open forms are expected to fail, `tests/values/test_arrow_tokens.py`, and `tests/bugs/client/text_merged_with_persisted_numbers_divides_otherwise.py`. The fuzzer sorts merged frames.

**Cost.** A merge sends its frames' indexes again: in the test of that, 40 MB for 32 MB of columns, and 52 MB above 32 partitions. A shuffle's piece has a byte more for each column, and its output is copied once more. `set_index` of a persisted frame or array reads it once more, and so does dropping one while a persisted frame that was made from it lives. A persisted shuffle of text pickles its pieces, and above 32 partitions sends them once for each stage. With 3 million rows on two workers, one run each, that took 0.85 s for 0.66 at 16 partitions, 1.9 for 2.0 at 100, and 6.4 for 5.9 at 400. See also [H29](bug-h29-persisting-a-part-digests-the-whole.md). The first `set_index` of a frame from a persisted bag takes the workers 23 µs for each record, and one after an exchange, or a `persist` of such a frame, takes the client up to 2.4 s for each array. One after such assignments repeats Dask's work for them, which took 5 s for 30 columns, and the frame then keeps those tasks.

**How it ended.** The names above still cannot be learnt, but each of those frames can be recognised. It carries a *doubt*, through later `persist`s too. A seeded `sample` or `random_split` raises if a sort behind it chose divisions for such a frame, and says to draw first or to give `divisions=` (`graph/dask/unknown_divisions.py`). A frame that is in order already, or has one partition, is not refused. `test_set_index_chooses_the_serial_divisions_or_seeded_draws_raise` demands the error for 12 forms, and the serial divisions with no error for all the others.

This refuses some right programs: those whose divisions happen to agree, as when the doubt is about a column that is not sorted by. Dask 2025.4's own `persist` was not looked at again.

**A limit.** A function that is mapped over such partitions, `partitions[i]` and `reset_index` see where they end. Most such uses do not depend on that, and nothing shows which do, so refusing them would refuse ordinary programs. Serially too, the ends move with any change to the frame's name.

The rule costs one walk of the expression for each seeded draw and each `persist`, a look at each task of an array or bag that becomes a frame, and 256 bytes hashed for each chunk of text in a result.

The part about large exchanges is ours, since a scheduler that ran Dask's own tasks would have their name. It was V66.

**How V66 ended.** The limit of 10,000 pieces is gone, so such a frame has the serial divisions. Dask's own tasks are built only when divisions are chosen, also if the frame was persisted meanwhile, which then keeps its recipe.
That is the graph that any of Dask's schedulers would have built, at the cost given above: 34 s for a permutation of 400 chunks. `divisions=` avoids it.
Refusing `map_partitions` and `reset_index` would have refused ordinary programs. Building the name only for those would not do, since the divisions may have been chosen and used before either is called.

**Reopened.** An independent audit held that limit to be a fault. `partitions[i]` and `get_partition` of such a sort now raise too, unless it was persisted in between. That also refuses a loop over all its partitions.
`map_partitions` and `reset_index` are still open, since refusing them would refuse ordinary programs that work row by row, or ignore the new index. `test_a_mapped_function_sees_the_serial_partitions_of_a_sorted_frame` is expected to fail.

**Closed.** Every step that can see the ends now raises, by one rule for sorts and for [cuts by size](bug-v114-partitions-by-size-end-elsewhere.md) (`graph/dask/unknown_divisions.py`). The doubt passes through `persist` and `optimize`, and ends at given divisions or a single partition.

| Option | Verdict |
|---|---|
| Raise at the sort | The simplest, but it refuses `compute`, `groupby` and `to_parquet`, which are right |
| Raise at each method that can see the ends | Chosen for those that hand partitions to the user's code. Dask's own calls of `map_partitions` work row by row, and are told by their caller |
| The same for `reset_index` | It refuses `reset_index().groupby(...)`, which is ordinary and right. So that is judged when Dask lowers the whole computation, and allowed if every way on is known to drop the index |

A function that works row by row is refused in `map_partitions` too, since nothing shows that it does. The guesses from bytecode at a loop over all partitions are gone: see [N106](bug-n106-loop-over-partitions-is-refused.md).
No imitation of Dask's tokens became needless. Each part that is left spares a right program this refusal, so deleting it would only refuse more.

**What then still differed** ([V143](bug-v143-steps-that-see-unknown-ends.md) has today's rule). Files are written one for each partition. The last bits of a sum follow the partitions, and so does the order of ties, since pandas' sort is not stable. A `head` that is complete here could have run short serially. `tests/client/test_unknown_ends.py` has 21 steps that must raise and 20 that must give the serial answer, after each kind of doubt.

**Open again for those.** They were written as a limit, but are silent differences from a serial run. On a cluster, four Parquet files had 716, 602, 783 and 899 rows, and serially 613, 784, 775 and 828. A sum of floats differed in its last bit. To raise would refuse every `to_parquet` and `mean` after such a sort, nearly all of which are right for their purpose. `test_each_file_has_the_serial_rows_or_writing_is_refused` is expected to fail.

## Why the rest is neither mended nor refused

**The divisions cannot simply be the serial ones.** They are a function of a seed, which is the frame's name, which is a digest of all the bytes of each Arrow buffer that the serial process would hold. That includes other partitions' rows, if a result is a slice.

| Way to them | Why not |
|---|---|
| Seed the sample otherwise, or take exact quantiles | Ours would then be steady, but a serial run does not import Tidegraph, and keeps Dask's. Every frame that matches today would stop matching |
| Seal all text, as graphs that persist a frame do, and read the seals only to choose divisions | It would mend computed text, the likeliest doubt. But at `compute` nobody knows that the result will be sorted, so every graph with text would digest what it slices and shuffle by Dask's route. That took 0.85 s for 0.66 above. The other doubts would stay. Not built |
| Run the frame's steps again in the client | It was the first fix, and caused H33 and N48 |
| Bound the divisions, as is done for sizes | A sample is partly random, so the bounds meet only for tiny partitions. Not built |

**To raise would mostly refuse right programs.** A doubt says that the name may differ, and often it does not. We sorted 18 frames that are in doubt, of 40,000 rows, on a `LocalCluster` with the refusals off and serially, with Dask 2027.1 and pandas 3.1:

| The frame | Frames | Serial divisions | Serial mean, to the bit | Serial order of groups |
|---|---|---|---|---|
| Merged with its computed means, counts, distinct or largest values | 8 | 8 | 8 | 8 |
| `from_pandas` of a computed filter, whole, head or shuffle | 8 | 3 | 7 | 8 |
| From a persisted bag and persisted, or from a persisted frame's delayeds | 2 | 0 | 2 | 2 |

The first row is the ordinary program, and is exactly right. The client cannot tell it from the second, since it sees only that the text came from the cluster. So raising at files would refuse 11 right programs to stop 7, at sums 17 to stop 1, and at groups 18 to stop none. The one mean differed by 1.1e-16.
Raising at files only for the last row's origins would refuse few right programs, but would leave the bug open for the likeliest origin. It was not done, since those files hold the serial rows in the serial order, and 0.3.0 allowed them.

## Closed in 0.5.0

A silent difference is worse than a refusal that names its remedy, so a sort in doubt is now as strict as a cut. The switch is gone. Files for each partition, sums of floats and unsorted groups raise.

To spare the ordinary program, which is the table's first row, fewer frames are in doubt: see [V422](bug-v422-steps-see-where-partitions-end.md). A merge with computed means or counts has the serial divisions, and is no longer refused anything. One with computed distinct or largest values is, which is part of [N230](bug-n230-ordinary-steps-after-a-doubtful-sort.md).

`test_each_file_has_the_serial_rows_or_writing_is_refused` passes.
