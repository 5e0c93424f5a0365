# V4: `set_index` divides rows otherwise than a serial run

**Found by:** An independent tester.

**How it showed.** After a merge, or a `persist`, a seeded `sample` of the result picked other rows.

**Cause.** Dask seeds its sample of quantiles with the name of the expression. We changed a merge's shuffles so that they need not send their indexes, which changed that name. A persisted frame is named after its keys and its partitions, which here are handles. Dask's digest of a partition also depends on how it lies in memory.

**Fix.** A merge's expression is left alone. While divisions are chosen, a persisted frame is given its serial name (`graph/dask/serial_names.py`):

- Its keys are Dask's own. Frames are optimised together as `dask.persist` would, and only then fused. That holds with `wait=False` too.
- The workers digest its partitions as Dask would. A shuffle now gives its outputs the blocks that pandas would.
- The digest of text covers the whole Arrow buffer that the column is a slice of. So a frame with text is made again in the client by Dask's own tasks, if it comes of `from_pandas` (up to 256 MiB) and of no function of the user's (`graph/dask/replays.py`).

**Still open** for other text that is serially a slice: text from files that was then shuffled, merged or repartitioned, and text from `from_pandas` that is larger or went through the user's function. Digesting on the workers was tried on 88 combinations of source and operation. It gives the serial divisions for all 44 without text, and not for 7 of the 22 with text from files. There the serial name is a hash of other partitions' bytes, as they lay in the buffers of Dask's intermediate steps. Only running those steps in one process gives it, and a frame that needs a cluster does not fit in one. The rows are all there and in order, but partitions end elsewhere. The same can happen with Dask 2025.4, whose own `persist` fetches copies of the partitions to the client.

**Test.** `test_set_index_chooses_the_serial_divisions`, of which one case is expected to fail. The fuzzer sorts merged frames.

**Cost.** A merge sends its frames' indexes again: in the test of that, 40 MB for 32 MB of columns, and 52 MB above 32 partitions. A shuffle's piece has a byte more for each column, and its output is copied once more. `set_index` of a persisted frame reads it once more, or makes it again in the client, which keeps its pandas source for that. See also [H29](bug-h29-persisting-a-part-digests-the-whole.md).

An independent tester found one more form that is open: a small `from_pandas` frame with text, merged with a persisted table of numbers. That table has no replay, so the merge has none. `tests/bugs/client/text_merged_with_persisted_numbers_divides_otherwise.py`, expected to fail.
