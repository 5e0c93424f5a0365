# V4: `set_index` divides rows otherwise than a serial run

**Found by:** An independent tester.

**How it showed.** After a merge, or a `persist`, a seeded `sample` of the result picked other rows.

**Cause.** Dask seeds its sample of quantiles with the name of the expression. We changed a merge's shuffles so that they need not send their indexes, which changed that name. A persisted frame is named after its partitions, which here are handles.

**Fix.** A merge's expression is left alone. While divisions are chosen, a persisted frame is given its serial name: the workers digest its partitions as Dask would (`graph/dask/serial_names.py`). A frame that is persisted from a persisted one has that one's name in its keys, so that one is digested during the second `persist`, while it is still there.

**Still open** for some persisted frames. Dask's digest depends on how a partition lies in memory, and not only on its values. For text it covers the whole Arrow buffer that the partition is a slice of, which no worker has. After a shuffle, columns of one type are separate blocks here and one block there. `dask.persist(frame)` serially has the keys of the frame before it is fused: giving it that name's prefix was tried and is not enough, and finding the keys takes optimising it again, which can run its tasks again. `persist(wait=False)` cannot wait for the digests of a persisted frame that it reads. The rows are all there and in order, but partitions end elsewhere.

**Test.** `test_set_index_chooses_the_serial_divisions`, of which three cases are expected to fail. The fuzzer sorts merged frames.

**Cost.** A merge sends its frames' indexes again: in the test of that, 40 MB for 32 MB of columns, and 52 MB above 32 partitions. `set_index` of a persisted frame runs one more graph, which reads it once. So does `persist` of a frame that is made from a persisted one.
