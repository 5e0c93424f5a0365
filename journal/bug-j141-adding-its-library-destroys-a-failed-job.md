# J141: adding the library that a failed job lacked destroys it

**Found by:** An independent tester.

**How it showed.** A job's GPU tasks raised `ModuleNotFoundError`, and their worker was replaced by one with that library. A retry 13 s later raised `CannotRetry`, and the job's `at_most_once` result was gone. With `cores=2`, on one kind of worker, it was gone within 3 s.

**Promise.** B8. A failed job keeps its work for an hour, and `docs/operating.md` lets it go on with an added library.

**Cause.** `environments.reconsider` calls `bind` and `_end_if_split` for a suspended graph that has ready tasks with needs. `lacked_library` is known only at the retry, and `_bind_needs` skips a halted graph, so both fail it.

**In af1c33f2.** Not known. The case passes on c04b055d.

**Fix.** A halted graph is neither bound anew nor ended for its needs.

**Test.** `tests/bugs/operating/adding_its_library_destroys_a_failed_job.py`.
