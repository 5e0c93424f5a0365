# T94: new files take the worker's umask

**Found by:** An independent tester.

**How it showed.** With `umask 077`, `to_csv` made files of mode 644.

**Cause.** The umask was not sent.

**Fix.** It travels with the graph's settings.

**Test.** `tests/bugs/analyst/writers_ignore_the_umask.py`.

**Cost.** If workers run as another account, a strict umask keeps the analyst from their own outputs.
