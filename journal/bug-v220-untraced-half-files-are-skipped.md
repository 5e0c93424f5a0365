# V220: where tracing is refused, a half-written file is skipped

**Found by** an independent reader, who [compared the manual with 0.3.0's](reading-the-manual.md). It was written there as a limit.

**How it showed.** On a worker that may not use `ptrace`, a task was killed within a file, and its job failed as it should. The same call was submitted again. It found the file, skipped it, and raised nothing.

**Cause.** [The recorder](kernel-records-what-a-run-wrote.md) replaced the hooks on `open`, and nothing stands in for it there.

**In 2cd11efb.** Its guarantees cover this case, by hooks that need no tracing. That release was not run on it.

**Fix, in part.** The hooks on `open` and on four libraries' files had stayed, for other reasons. With no recorder they now put each file that is made or emptied on record, as for remote files, and looks are hooked once one is left (`executor/blind_writes.py`). A file is whole once its run returns, or has closed it and opens another. So the last one may be named though it was finished. Nothing is guessed from a command's words, so a program's files stay unseen: there the lost run's own error is all that tells of them.

**Options for the rest.** None was built.

| Rule | Against it |
|---|---|
| Take each word of a command for a file | It brings back the guesses that the recorder removed, which were wrong in 30 kills of 100 |
| Run no analyst's code on such a worker, unless it has `side_effects=False` | It refuses ordinary right programs there |
| Have the lost run's error say that its files must be checked by hand | Tonight's script does not read last night's error |

**Test.** `test_where_tracing_is_refused_no_later_job_skips_a_half_written_file`, which is expected to fail for a program.
