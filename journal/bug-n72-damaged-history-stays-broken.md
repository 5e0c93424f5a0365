# N72: a damaged history stays broken

**Found by:** An independent tester, as a lead.

**How it showed.** After `history.sqlite` was overwritten, `tidegraph jobs` and `usage` said "the history of jobs cannot be read", even for jobs that ran later. Detached jobs could still be submitted and collected.

**Cause.** `Archive` reports SQLite's error, and keeps trying the same file. Nothing replaces it.

**Still open.** Beginning a new file would be easy, but `usage` would then give figures that are too low with no error, since its answer has no way to say that part is missing. One bad page would also hide all that can still be read. A fix needs that field in the protocol, and should carry over the rows that are whole. Until then the explicit error is the lesser harm.

**Test.** `tests/bugs/operating/damaged_history_stays_broken.py` is expected to fail. With `--removed` it checks the README's advice.

**Cost.** None.
