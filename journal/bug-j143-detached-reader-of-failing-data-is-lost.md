# J143: a detached reader of failing data is lost

**Found by** an independent tester.

**How it showed.** A detached job read a running task of dropped, persisted data, another task of which had raised. It ended in `GraphLost`, though its input's task finished.

**Promise.** A job gives its result, or the error of the task that failed.

**Cause.** The persisted graph was suspended for its error. Its client had dropped it, and so closed it on hearing that. `lifecycle.close` ended any graph that had failures, whoever was reading its finished values. A reader that is not detached never met this, since its `Job` keeps the source open. So it was in the core, but it lost work and gave no wrong answer. af1c33f2 raises the other task's error instead.

**Fix.** A closed graph with failures stays suspended for as long as it has importers, as a closed one without failures stays running. It starts nothing more, and does not expire under a reader that has work. A reader of what it has not finished still fails.

**Test.** `tests/bugs/writers/detached_reader_of_failing_data_is_lost.py`.
