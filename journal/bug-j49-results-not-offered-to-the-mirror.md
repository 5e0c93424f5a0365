# J49: results went to no disk, though the mirror had room

**Found by:** An independent tester.

**How it showed.** The state's disk had room for the state, but not for a detached job's results. The job was announced with a warning, and lost with its worker.

**Cause.** Results went straight to the mirror only while it stood in for the whole state.

**Fix.** They go to a working mirror whenever the state's disk refuses them, and from there to that disk once it has room ([J50](bug-j50-results-stay-in-the-mirror.md)). Since the mirror may now have the only copy, one that is away is not taken for proof that they are lost, and one that comes back keeps them.

**After testing the fix.** An independent tester found two ways to lose that only copy. A start that could neither link nor copy it removed the mirror's older folder all the same, so results are now moved out of any folder before it is removed. And a start with another mirror, or none, failed the job. That is now refused, if the last mirror answers and has the file.

**Test.** The scripts under `J49` in `tests/bugs/cases.toml`, and `test_results_that_only_the_mirror_has_room_for_are_kept`.

**Cost.** Such results have one copy on disk, where they had two in workers' memory, and `status` says so. Collecting results that the state's disk lacks waits for a mirror that cannot be read.
