# When a task that wrote files may run again

**The problem.** The guarantee said "undone whole, or the graph fails". In fact a run that could not be undone was repeated, and testers found a dozen ways to be that: a shared log, a shell's append, a clock, an inode, a cap. Five places decided it, each sparing some right program by a guess.

**The rule** is in `core/files/repeating.py`. A task runs again if its run was undone, or left only files that it writes afresh and unread. Anything else fails and names the files.

## What was tried

| Option | Outcome |
|---|---|
| Leave finished files, and undo nothing | 13 of 39 runs were silently wrong. A closed file was half a result |
| Undo in the open, with no veils | A script that had seen five files then counted none |
| Refuse every run that was not undone | Simplest, but a task that overwrites its own large output would fail. So that file is left, and owed |
| Record every file at the scheduler | 7 ms a file against 1.4, so folders' lists stay |
| Let `retries` excuse everything | An archive made without its removed inputs is a loss, whatever `retries` was given for. So it excuses only updates and doubts |

## Finished runs

| Option | Outcome |
|---|---|
| Flag the task as `at_most_once` | A death before the copy fails `write; return path`. The error names no file |
| Keep every log, and undo | Removed inputs hold their room until the graph ends, and readers have used the files |
| Pin every writer's result | A `map_blocks` that saves a picture of each chunk would keep the whole array twice, with no fault |
| Pin small or irreplaceable results, and keep the others' logs (chosen) | One death costs a receipt nothing. A large result's run is undone, or rewritten afresh |

A log of more than eight changes is cut down to three names once the copy is confirmed. Finished logs are looked at only by the survey, so no step grows with them. A graph with such a result is fragile, so it no longer writes off silent workers early.

## What a tester broke in the first version

Each was right on 0.4.0. Their tests are in `tests/faults/test_repeating.py`.

| Program | What happened | Now |
|---|---|---|
| Tasks with large results that overwrite one status file (N600) | The first one's log was sealed when the second wrote, so one death failed it | A finished run's file that others have changed is *superseded*: the rerun writes it out of sight, and that is dropped |
| The same, appending to one log | Every result was pinned twice, with no fault | Its appends are superseded too. The rerun must have the same inputs and result |
| Importing matplotlib (N601) | Its temporary folder was owed | A private name in the temporary folder is not |
| `to_parquet` with `partition_cols` | Its parts' UUIDs were owed | The same bytes under another UUID pay |
| Overwriting a large netCDF file | HDF5 first opens it for updating | That open fails, and is excused if the file is emptied next. A lone open for reading, as GDAL's, is not, since a task that starts afresh when it cannot read would then be wrong (N607) |
| A report that only a failed try writes | It was owed, with no fault | It stays, unless the retry has made a name of the same shape |
| A task stages files, a second loads them, and a third removes them | The loaded value was lost and made again from no files, with no error | It must come out the same, or the graph fails, from the moment that a run asks to remove any old file (V606). 0.4.0 staged them again, so that failure is the open N605 |
| A ledger that is its own lock, a lock that is removed while held, and `mkdir` in a listed folder (H608) | They stalled as in H401, as on 0.4.0 | Each counts as a lock |
| A pid file that the script had read | Other bytes raised | They may differ in the process and the host |

An update that kept its date, or went through a map on tmpfs, passed for no change. It no longer does.

## Generated programs

`python -m tests.file_programs.cases FIRST LAST` runs one to three tasks in one folder, and kills an executor or a worker at a random moment. Some kills come after the task has ended. These are 422 seeds from 1000 and 2000, on a local disk with access times. Shared storage was not measured, and there each finished output of `cdo` or `gzip` fails a rerun.

| Programs | Right | Refused | Wrong, stalled or failed |
|---|---|---|---|
| With no fault | 88 | 0 | 0 |
| Ordinary ones, with a kill | 173 | 6 | 0 |
| With updates, shared logs and the like, and a kill | 138 | 17 | 0 |

Four of those six had `ncatted` update a file whose history then differed, in a rerun that was taken to have heard from outside. In two, a neighbour's `tar` or `gzip` only opened a folder, which counted as listing it. Only `getdents64` does now.

## Wrong guesses

- Matching our own names whole first missed the writers' staged `.NAME.tidegraph-*`.
- The tests forced "not undone" by an update in place. Under the new rule they all passed or failed at the refusal, and tested nothing after it. They now share a new file instead.
