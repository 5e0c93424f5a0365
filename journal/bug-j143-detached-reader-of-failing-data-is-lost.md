# J143: a detached reader of failing data is lost

**Found by** an independent tester.

**How it showed.** A detached job read a running task of dropped, persisted data, another task of which had raised. It ended in `GraphLost`, though its input's task finished.

**Promise.** A job gives its result, or the error of the task that failed.

**Cause.** The cause has not been traced. af1c33f2 raises the other task's error instead.

**Fix.** None was tried. It is open.

**Test.** `tests/bugs/writers/detached_reader_of_failing_data_is_lost.py`.
