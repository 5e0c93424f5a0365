# J82: a start that left out a state on failing storage lost every job

**Found by:** An independent tester.

**How it showed.** The state's storage was mounted, but its server was down. A start with `--no-state`, or without `--state-dir`, went ahead, and the real state was then an old copy, as in [J75](bug-j75-state-is-away-and-not-named.md).

**Cause.** A folder that gave an error, or no answer in 5 s, was taken for one with no job.

**Fix.** It is refused like one that is not mounted, unless the last scheduler stopped cleanly with no detached job (`state/home.py`).

**Test.** The scripts under `J82` in `tests/bugs/cases.toml`.

**Cost.** After a crash, an operator who leaves failing or hung storage behind, with no mirror to catch up from, must delete the file that the refusal names.
