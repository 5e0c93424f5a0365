# V220: where tracing is refused, a half-written file is skipped

**Found by** an independent reader, who [compared the manual with 0.3.0's](reading-the-manual.md). It was written there as a limit.

**How it showed.** On a worker that may not use `ptrace`, a task was killed within a file, and its job failed as it should. The same call was submitted again. It found the file, skipped it, and raised nothing.

**Cause.** [The recorder](kernel-records-what-a-run-wrote.md) replaced the hooks on `open`, and nothing stands in for it there.

**In 2cd11efb.** Its guarantees cover this case, by hooks that need no tracing. That release was not run on it.

**Options.** None was built.

| Rule | Against it |
|---|---|
| Keep the hooks for such workers | It brings back the guesses that the recorder removed, as a second way to do one thing |
| Run no analyst's code on such a worker, unless it has `side_effects=False` | It refuses ordinary right programs there |
| Have the lost run's error say that its files must be checked by hand | Tonight's script does not read last night's error |

**Test.** `test_where_tracing_is_refused_no_later_job_skips_a_half_written_file`, which is expected to fail.
