# T40: a save skipped its turn while the scheduler was away

**Found by:** An independent tester.

**How it showed.** An append from memory was erased by a detached job after the restart. Another save made such a job fail.

**Cause.** With no scheduler, a detached job's fence looks dead, and those in a store's arrays were not looked for.

**Fix.** The call raises `SchedulerUnavailable` if any cluster's fence is in, above or below its target. Remote storage shows no fences, so there it always does.

**Test.** In `tests/client/test_changed_targets.py`: `test_with_the_scheduler_away_a_target_that_a_job_has_fenced_is_refused`, and `tests/bugs/writers/write_in_an_outage_skips_its_turn.py`.

**Cost.** While a client is open and its scheduler is away, data in memory cannot be saved to a remote Zarr store.
