# N191: a local cluster refuses its own cache while the storage is away

**Found by** an independent tester.

**How it showed.** A script whose tasks alone read through a named `simplecache` was run again without its input. It raised that the copy could not be compared. The changelog gives this, with a step.

**Cause.** A folder counts as the client's only once the script has read through it ([the rule](comparing-cached-copies.md)). On one machine it always is, so the refusal is needless there.

**In 2cd11efb.** It read the copy, as a serial run would.

**Fix.** It is open. An executor could ask its client whether it has that very folder.

**Test.** `test_a_local_cluster_works_from_its_cache_while_the_storage_is_away`, in `tests/bugs/test_lasting_folder.py`.
