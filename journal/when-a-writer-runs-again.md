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

A log is cut down to three names once the copy is confirmed. Finished logs are looked at only by the survey, so no step grows with them. A graph with such a result is fragile, so it no longer writes off silent workers early.

## Wrong guesses

- Matching our own names whole first missed the writers' staged `.NAME.tidegraph-*`.
- The tests forced "not undone" by an update in place. Under the new rule they all passed or failed at the refusal, and tested nothing after it. They now share a new file instead.
