# K7: `compute` of a list gives one item

**Found by:** It was admitted in the documents.

**How it showed.** `zip(names, client.compute([x, y]))` gave one pair, and `wait(x.persist()).done` was empty.

**Cause.** `compute` had the shape of `dask.compute`, and `wait` listed only futures.

**Fix.** One list, tuple or set gives a list of values. `done` has each job, and an item for each persisted chunk.

**Test.** `test_computing_a_list_gives_an_item_for_each` and `test_waiting_says_which_chunks_and_jobs_are_done`.

**Cost.** Code that unpacked the tuple must change.
