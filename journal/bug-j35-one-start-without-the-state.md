# J35: one start without `--state-dir` lost every confirmed job

**Found by:** An independent tester.

**How it showed.** A start from a shell that lacked the setting began afresh without a word, and deleted the results in `--checkpoint-dir`. The right command then found the real state to be an old copy. So it was with `--no-state`.

**Cause.** The scheduler had noted where its state was, but looked only at the folders that it was given now.

**Fix.** Before it starts afresh, it reads the state and the mirror that it last had, without changing them. If either has a detached job, it refuses to start (`state/home.py`). Other graphs may be failed by a restart, and do not hold it up. Nor does a folder that is missing, unreadable or silent for 5 s, since that is why an operator gives another. One that is not mounted [does](bug-j75-state-is-away-and-not-named.md).

**Test.** `tests/bugs/operating/one_start_without_the_state_loses_every_job.py`, also with `--no-state`.

**Cost.** To abandon such a state, the operator must delete it or the note, as the refusal says.
