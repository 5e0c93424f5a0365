# J75: a start that named another state, while the last was not mounted, lost every job

**Found by:** An independent tester.

**How it showed.** The state's disk came late, and the scheduler was started without `--state-dir`, with `--no-state`, or through a link to the same folder. It began afresh, and the real state was then an old copy. So it was with an empty state, if its unmounted mirror was left out.

**Cause.** The mount was checked only for folders that were given as before. For the others, a start was refused only if it saw a job there.

**Fix.** A fresh start is refused while any of the last start's folders is not mounted, unless that scheduler stopped cleanly with no detached job, which it now notes (`state/home.py`).

**Test.** The scripts under `J75` in `tests/bugs/cases.toml`.

**Cost.** After a crash, an operator who leaves a dead disk behind must delete the file that the refusal names.
