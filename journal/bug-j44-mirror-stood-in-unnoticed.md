# J44: a start without a mirror that had stood in deleted its jobs

**Found by:** An independent tester.

**How it showed.** The disk with the state and the cluster file turned read-only, the mirror stood in, and a detached job was confirmed there. After a reboot the scheduler started before the mirror was mounted, and resumed the old state. The mirror's copy then counted as the old one, and was deleted.

**Cause.** A state that is left for its mirror is emptied, or else exposed by the marks. On that disk neither could be written.

**Fix.** The opposite is now recorded, in `cluster.json.private/state-current`: that an epoch stopped cleanly, or that its mirror was failing, and so could not stand in. Without that note, a state with no detached job is not resumed while its mirror cannot be read, nor if a mirror with a detached job is left out. The mirror does not stand in for a state that has a confirmed job, so such a state starts without it as before.

**After testing the fix.** An independent tester got past it with a mirror that could be listed but not read, and with a backup that held the note. The mirror's mark must now be readable too, and the note counts only in the very file that it was written to.

A backup that had a job still got past. The identity of the state's folder is now noted too, and a state in another folder counts as a copy, for which the mirror is asked whether it has a job or not. A mirror that is left out stops it only for jobs that the copy lacks: the first version refused a cluster that had been moved whole.

**What that left.** The rule about jobs looks at the state on disk. If the disk failed in the very step that ended the last job or began the first, it has a job all the same, and the mirror is not waited for. Nor is it for a whole file system that is rolled back, nor for a backup with a job whose files are copied into the folder that they came from, with no start in between. An independent tester showed the same for any backup with a job where folders have no time of birth and numbers are used again. Counting every state there as a copy would make each start after a crash wait for the mirror, and was not done. Nothing on that disk tells these from a current state. Waiting in every case would keep all jobs from running after a power cut that the mirror's storage did not survive.

**Test.** The scripts under `J44` in `tests/bugs/cases.toml`. In `tests/faults/test_state_mirror.py`: `test_a_start_needs_the_mirror_only_if_that_may_have_stood_in` and `test_a_start_does_not_leave_out_a_mirror_that_has_a_job_which_the_state_lacks`, which is expected to fail for a state that has a job and is rolled back.

**Cost.** After a crash, with no detached job, a scheduler or standby whose mirror has just become unreadable refuses to start until that is mended or the option is left out. So does one whose state was copied after a crash, with a job or without.

**How it ended.** By [one rule](missing-never-means-empty.md): a start needs its `--state-mirror` whatever the state says, and the notes above are gone. `test_a_start_needs_the_mirror_until_it_is_given_up` and the rolled back case pass. For the default mirror a rolled back disk is a limit.
