# N113: a failed reader has a dataset's tasks run over and over

**Found by:** An independent tester.

**How it showed.** One read of a dataset with an unreadable pack raised `GraphLost`. The owner's function then ran up to 18 times a second, with nothing waiting for it.

**Cause.** The failed reader is kept for a retry, and keeps its claims. `storage._is_only_kept` takes those for a waiting reader, so each trial that is undone is followed by another.

**Fix.** Only an importer that has not failed counts as a reader.

**Test.** `tests/bugs/operating/failed_reader_reruns_a_dataset_without_end.py`.
