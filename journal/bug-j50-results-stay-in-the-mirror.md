# J50: results stayed in the mirror alone, and nothing said so

**Found by:** An independent tester.

**How it showed.** A job's results were on their way to the mirror as the state moved back from it. Losing the mirror then lost the job.

**Cause.** The move copied only the results that were complete, and ignored a copy that failed. Nothing looked again until a restart.

**Fix.** The scheduler keeps a list of the results that only the mirror has. Once a tick it looks for room, and copies them. `status` counts them meanwhile.

**Test.** `tests/bugs/operating/results_stay_in_the_mirror_alone.py`, and `test_results_that_only_the_mirror_has_room_for_are_kept`.

**Cost.** Such results are read once more, to check them.
