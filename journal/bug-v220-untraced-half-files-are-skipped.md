# V220: where tracing is refused, a half-written file is skipped

**Found by** an independent reader, who [compared the manual with 0.3.0's](reading-the-manual.md). It was written there as a limit.

**How it showed.** On a worker that may not use `ptrace`, a task was killed within a file, and its job failed as it should. The same call was submitted again. It found the file, skipped it, and raised nothing.

**Cause.** [The recorder](kernel-records-what-a-run-wrote.md) replaced the hooks on `open`, and nothing stands in for it there.

**In 2cd11efb.** Its guarantees cover this case, by hooks that need no tracing. That release was not run on it.

**Fix, in part.** The hooks on `open` and on four libraries' files had stayed, for other reasons. With no recorder they now put each file that is made or emptied on record, as for remote files, and looks are hooked once one is left (`executor/blind_writes.py`). A file is whole once its run returns, or has closed it and opens another. So the last one may be named though it was finished.

A task that skips a file tests for it, and so had its lost run. So each path that a run has found missing is put on record as it starts a program. It is whole once the run renames a file to it, or has no process left and starts a program for another path. Nothing is guessed from a command's words, and a run that starts no program sends no more news than before.

On a real worker without `ptrace`, each with a retry and with a later job, these raised: `exists`, `isfile`, a failed `open`, `os.system`, a list of days to do, a loop of 600, two threads, and a program's folder. With the list and the threads, finished files were named too. These were silent, and are in the entry: `os.open`, a header followed by another file, and a test by a program.

**Why no rule mends the rest.** Take a task that lists `out`, and runs a program for each day that is not there. Another task works in that folder too, and the machine dies.

1. Its program had written half of `out/3`.
2. Its program had written nothing yet, and the other task's had finished `out/3`.

The task made the same calls from Python in both. The file has the same owner, and a time within the lost run's life. The kernel keeps no writer and no mark of a close, and what knew of open files has died. The first must raise, and the second succeed.

2cd11efb refused where the task had tested the path or named it in the command, or where the file had been open for 0.1 s after a listing. Elsewhere it was silent, and listed that as T116. So the remainder is still wider than it was there: by commands' words, by listings, and by compiled code that writes a tested path.

| Rule for the rest. None was built | Against it |
|---|---|
| Refuse each file whose `ctime` lies in the lost run's life | It is the only sound one. A program may write in any folder for data, under the one account of all workers, so this refuses all that anybody finished in those hours |
| The same, only in folders that the run listed | It refuses the finished files of every task that shares the folder, and the inputs that arrived meanwhile |
| Record each miss at once, for compiled code | Each library's search for its settings would wait for the scheduler. 2cd11efb told those by their names |
| Take each word of a command for a file | It brings back the guesses that the recorder removed, which were wrong in 30 kills of 100 |
| Run no analyst's code on such a worker, unless it has `side_effects=False` | It refuses ordinary right programs there |
| Have the lost run's error say that its files must be checked by hand | Tonight's script does not read last night's error |

**Test.** `test_where_tracing_is_refused_no_later_job_skips_a_half_written_file`, which is expected to fail for a program after a listing.

## The fix in 0.5.0

A worker that may not trace refuses users' own code, unless it has `--allow-untraced`. That is the one new refusal with no fault. The waiver keeps the partial cover above. `test_where_tracing_is_refused_own_code_needs_a_waiver` shows it.
