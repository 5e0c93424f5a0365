# N17: a job that had just ended was lost from the history by a kill

**Found by:** An independent tester.

**How it showed.** After a kill within 1.5 s of its end, `jobs` called it lost, or left it out.

**Cause.** An ending was written only once the workers' last samples had arrived.

**Fix.** It is written within about 0.15 s, ten jobs at a time, and again when it has settled. At a restart, a kept job that was last saved as running is given its ending.

**Test.** `test_a_job_that_has_just_ended_is_in_the_history_after_a_kill`.

**Cost.** A second report for each archived job. A kill within that moment, or in a flood of endings, can still cost an entry.
