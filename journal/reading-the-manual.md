# The manual's first independent reading

A reader who had not written [the new manual](plain-manual.md) compared it with 0.3.0's, tried to shorten it, and then followed it as a new user.

## Were the promises kept?

The README and every page of 2cd11efb for analysts and operators were read beside the new ones. The five promises are the design's, word for word. Each upgrade step of 0.2.0 and 0.3.0 is still in the changelog, or belongs to a design that has gone.

| Found | Done |
|---|---|
| Where tracing is refused, half-written files "pass unnoticed". 0.3.0 promised to catch them | It is now an open bug, [V220](bug-v220-untraced-half-files-are-skipped.md) |
| V171 and N193 were open bugs, and also written as limits | The pages point to the known issues |
| The guarantees gave V4 as it was before its steps were refused | They now say what still differs with no error: a row's file, a sum's last bits, and the order of groups. 0.3.0 had V4 both as a limit and as a bug, and this rest is only a limit |
| Two limits of `modules=` were lost: it replaces no module that Tidegraph runs on, and none that a library has imported | Restored, from 0.3.0's words. Only the first was checked, in the source |
| A half-written remote file, written other than through fsspec or Zarr, was part of T116 and is now only a limit | Left. It is an outside effect, which nothing in the process can see, and 0.3.0 did not cover it either |
| 0.3.0 said that promise 4's bound is missed on some full clusters. That line had gone, while [chaos still missed it](three-designs-through-ci.md#chaos-still-misses-its-bound) | Passed on, to be mended or listed |
| "Undoing touches no file that somebody else has changed" does not hold for the script's write into a file that the task still has open | Left, as the page on files says. 0.3.0 set such a file aside too |
| A cancelled task no longer gets a `KeyboardInterrupt`, and edits need a reload | Both are in the changelog, with their steps |

## Its length

**The target of 16,000 words is missed.** By `cat README.md docs/*.md | wc -w`, it went from 28,269 to 26,770. Tables' bars count as words there.

| What is left | Words |
|---|---|
| For beginners: the README, the tutorial, the nightly job, the rules and the glossary | 2,691 |
| Promises and their limits: guarantees, writers, files, and what tasks inherit | 6,339 |
| Other pages for analysts | 4,985 |
| For operators | 5,693 |
| The changelog and the known issues | 4,597 |
| For developers | 2,465 |

| Option | Verdict |
|---|---|
| Generate a page of commands from their help, and drop what help and docstrings already say | Taken |
| Put the reference for one name in its docstring: the batch clusters' options, `CannotRetry`, `get_dataset` and `recreate_error_locally` | Taken. About 350 words moved so, and the site still shows them |
| Move [figures of older code](one-graph-at-a-time.md), and the mechanisms below, here | Taken |
| Move the pages on writers and files into modules' docstrings, and show them from there | Refused: it changes only the count |
| Split the page for Dask's users by topic | Not done. It saves nothing, and would move anchors that the changelog uses |

The reader had expected to find much that was said twice, and found little. Nearly every sentence that is left is a promise, a limit, a step or an example that CI runs.
The changelog's steps for 0.2.0 and 0.3.0, about 1,000 words, can go once nobody runs those.

## Following it

A wheel was installed outside the checkout, on Python 3.13 with unpinned libraries. Answers were compared with serial runs, or with their own first reading if they were unseeded. **None was wrong.**

| Tried | With |
|---|---|
| The nightly job, on confined workers | An empty environment, as under `cron`. Both workers and the scheduler killed within the write. The scheduler down |
| `scale` and `adapt` on a `LocalCluster` | Unseeded persisted data, killed workers, a restart, and bad arguments |
| `compute(wait=False)` | Nested arguments, writers, errors, cancelling, killed workers and a restart |
| Persisted data inside a task | Globals, closures, defaults, datasets, two persists of one recipe, data that is unfinished, failed or too large, killed workers and a restart |
| Displays, in a real kernel | HTML in names and errors, a dead scheduler, and a closed client |
| `--checkpoint-bucket`, on moto | A bucket that is missing, frozen for 55 s, emptied or damaged, and every process killed at once |

| Found | Done |
|---|---|
| A job that saves netCDF was named by its draft's hidden folder | Fixed |
| `recreate_error_locally` blamed `at_most_once` for a future of `compute(wait=False)` | The error names the cause |
| With a bucket, the error for an unreadable checkpoint advised only `--checkpoint-dir` | It names the bucket too |
| `scale(0)` takes 30 s while workers hold data, and submitting a collection blocks until its futures are done | The manual says so |
| While the scheduler is down, each display takes 4 s. A `LocalCluster`'s dashboard has another port after a restart | Left |

Slurm, PBS, Prefect and Kubernetes were not tried.

## What left the manual

These were true when they left, and are not kept current.

### Sharing

- **Nobody waits long for a first slot.** A user who has had none for 10 s is given one. It is taken from a task [without side effects](../docs/from-dask.md#side-effects), or else added as an *extra slot* while memory allows.
- **A long task keeps its slot,** even if its user's share is less than one. Once that has cost a user with shorter tasks 10 s, that user gets an extra slot beside it.
- **A user's graphs of one priority share that user's slots evenly.** The exception is a stream of new, small graphs. Beside those, an older graph counts for more, and a graph of 10,000 tasks or more counts for as much as all of them.
- **`at_most_once` tasks and long writes may fill only nine tenths of the slots,** not counting each user's first such task. They get the cluster's last slot, or an extra one, only once their user has had no slot for 10 s. They may use only half of the extra slots.

A full worker gives up a dataset's second copy only if its owner or readers need the room and hold most of it. Batch jobs take up to four walltimes in turn.

### Stored blobs, placement, units and exchanges

A large piece of an analyst's modules is a *stored blob*, which a graph names by its digest. The client uploads it only if the scheduler lacks it for that user. It is saved with the state while any graph, job or dataset names it, and for 10 minutes after, within 256 MiB a user besides what their latest graph named. A worker keeps those that it has fetched for as long, within a quarter of its memory limit. If one is damaged in both the state and its mirror, tasks that need it fail until any of that user's graphs sends it again.

The client gives each task a *place* on a line that the workers' slots divide, so neighbours share a worker. A ready task goes to the worker with most of its input bytes.
Each worker takes tasks without inputs from a *stretch* of its own, and these are held back when they run far ahead of their readers.

When several graphs have work, each keeps to a *crew* of workers, sized by its user's share. So a small job stays on one machine and moves nothing. A graph that is behind keeps its slots for a moment between its blocks, so that far longer tasks do not take them in each gap. While some workers idle, those whose queues are not moving hand half back.

A worker joins neighbouring runs into a *unit* of up to 0.4 s for one executor (`core/worker/units.py`). A value whose readers are all in the unit is *inner*, and is never stored. Its readers still get it as if decoded, so no fingerprint depends on the units.
A unit is reported whole or not at all, and is divided if it proves slow or large. Each task keeps its assignment, so errors, timeouts and progress name the user's tasks. A task with side effects ends its unit.

Splits are retained after the last merge, room permitting, since remaking one result would need them all. So a death costs only that worker's share.

A machine computes several times what its link can send. So an exchange that fits one worker stays there, and larger ones are spread evenly. A worker has only as many merges
as keep its link busy, and runs other graphs beside them. Graphs take turns on each link, and a task that joins several workers' results goes first.
