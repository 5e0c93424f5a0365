# Seeing why a job is slow, at no cost by the task

A rolling mean made an analyst's job take 48 s instead of 4, and nothing showed which operation cost the time. The one
bar read 98% less than halfway through a rechunk. The cure had to leave the main job within 3%, and add nothing for each
task to the scheduler, whose processor time for a task is a target of its own.

Every figure here is from a shared 32-core machine with load averages from 20 to 900. Shares of processor time can be
trusted roughly. **No wall time was compared on a quiet machine.**

## Who adds up

Only the scheduler knows a task's operation, and only a worker knows what it waited for. The first three were argued,
and not built.

| Way | Why not |
|---|---|
| The scheduler adds each finished task to its operation | Work for each task, and it still knows nothing of waits or spills |
| Each assignment carries its operation, and workers add up | Work and bytes for each task on the scheduler, and a change to both cores |
| Workers pull the column of operations | 4 MB for 2 million tasks, 800 times over |
| **Workers send a weighted sample of tasks, and the scheduler looks those up** | Chosen. Times are estimates, once there are many tasks |

The sample is systematic along the axis of time, or of bytes, so it has every long task, is exact for a small job, and doubles as the
task stream. All workers together send about 50 messages and 1,000 samples a second, and one more message for each graph
that a worker has served. A worker sends one graph's sample each period, since one for every graph would have been 3,000
messages a second for 60 analysts. Counts of tasks and bytes held are exact: they come from two passes over the column of states,
repeated as often as 0.2% of the scheduler's time allows. With many large jobs, that is minutes apart unless their pages are open.

## What it costs

`python -m benchmarks job-pages` samples the scheduler and four workers with py-spy, while one analyst watches in Chromium. Each
figure is a share of that process's busy samples, and rests on at most 130 of them: the smallest on a handful.

| Tree | Scheduler, keeping | ... and serving the page | Workers |
|---|---|---|---|
| 800 workers, 2M tasks of 20 ms (9b68d6b) | 1.7% | 1.8% | 0.2% |
| 4 workers, 400k tasks of 0.1 ms (the same) | 2.9% | 1.2% | 1.0% |
| The same twice, after looking was cut from 0.6% of the time to 0.3% | 2.1%, 1.8% | 1.7%, 1.7% | 1.0%, 1.2% |
| 4 workers, 4M tasks that do nothing | 0.9% | 1.2% | 1.0% |

The scheduler's cost goes by the second, so it is the larger share where the scheduler is mostly idle. Serving comes out of the
dashboard's ration of 1.5% of the loop. The decoding of workers' samples is not in these figures. The run with 800 workers was not repeated.

`job-costs`, three runs each of 0805114 and its parent, in turn, in microseconds of processor time:

| | Before | After |
|---|---|---|
| A job of one task: the scheduler | 1,285, 1,345, 1,370 | 1,418, 1,320, 1,300 |
| ... the workers | 845, 910, 922 | 888, 858, 820 |
| A task of 500,000: the scheduler | 5.16, 4.58, 4.58 | 4.92, 5.10, 4.38 |
| ... the workers | 12.9, 11.0, 12.1 | 13.0, 12.7, 11.2 |

The means differ by 1% on the scheduler and by -4% and 3% on the workers, and the runs by 10%. So that table only rules out a large cost.

With 800 workers and 2 million tasks the page's document was 66 kB and the report 89 kB. An answer took 173 ms at most, and Chromium
redrew in 22 ms. The flame graph came from confined executors, and a second analyst was refused the page. The verdict was overhead, 45%,
which was true: 800 workers shared 32 cores. The scheduler's longest stall since its start was 248 ms, and I do not know whose it was.

## What limited it

The job's time is divided as the cluster's slot time was. The scheduler sees how many tasks could run and who has the slots, and workers say
what an idle slot was waiting for. What is left is called overhead, so that nothing unexplained is put down to compute.
`tests/dashboard/test_causes.py` provokes each of the six main causes on a real cluster. Known blurs:

- A peer does not say that it is reading its disk. A fetch's wait counts as spilling in the proportion that the fetcher has itself spilled.
- Roots that are held back to save memory count as ready, so the slots that they leave idle are overhead.
- The critical path is not computed. It is the slots that had no task, which is what an analyst can act on, and needs no pass over the edges.

My first example of spilling was 81% compute, because its disk was the page cache and its arithmetic heavy. The page was right, and the example was changed.

## The end

The slot time that is left, over the slots that the job has had lately. With 800 workers, on a machine whose load kept changing, the 33 estimates
with more than 5 s left were from 35% under to 18% over.

The difficulty is an operation that has not begun. `python -m benchmarks job-progress` gives the bar's reading after a quarter, a half and three quarters of
the real time, in one run each:

| Its tasks are taken to be | Rechunk, then sort | Rechunk, then quantiles | Anomaly |
|---|---|---|---|
| (by count, as before) | 15, 35, 66 | 72, 82, 90 | 19, 53, 74 |
| as slow as the slowest so far (2944736) | 21, 9, 28 | 28, 38, 72 | 14, 30, 67 |
| **no longer in all than the mean operation** (adc2780) | 12, 25, 52 | 10, 41, 74 | 17, 34, 54 |

Counting is as good or better where tasks are alike, and far out where they are not. Time reads low at first in these jobs of a few
seconds. I first gave an end whatever was guessed, and a job of 49 s was told 8 hours while its first four tasks compiled with Numba. Now none is given while half
of the work is a guess, and an operation's time is taken from the later half of its runs.

## Smaller choices

- **`why` is answered by the scheduler**, in a process of its own, searching only the asker's jobs. Letting analysts read the logs would show them each other's keys.
- **Workers' logs stay on their machines.** Sending them through the scheduler would cost it by the task. `timeline` draws a worker whose log it lacks from the reports in the scheduler's.
- **The history is SQLite**, in a thread, beside the list of users, so it needs no state folder. A quick job costs little until it is looked at, and most of a flood are only counted.
- **py-spy is run by the worker**, since a confined process cannot read another. Its own flame graph is an SVG with a script, which the page's policy forbids, so the page draws the collapsed stacks.
- **The report is the page's own scripts** with the document inside, so there is one way to draw a job.

## An independent trial

Someone who had written none of this ran `examples/slow_jobs.py`, with the manual but not this journal or the dashboard's source, and wrote down verdicts from the pages in Chromium before
opening the script. It was one person and one run. The manual's example hints at the first job, and its picture, which they had not opened, shows the second.

| Job | From the page alone | The script |
|---|---|---|
| `heatwaves` | Compute: a rolling median, 34 s of 54, in chunks small enough to add overhead | Right |
| `hot_threshold` | Spilling: all 3.78 GB of `normal` is held, because `share_above` reads every chunk in each of 20 rounds | Right |
| `soil_moisture` | The critical path: 120 steps of `spin_up` in a chain. Its 933 MB of spilling hardly matters | Right |

The first sentence gave each cause. What confused them:

- The spilling job's sentence blamed `normal`, which only makes the data. The 20 rounds had to be inferred from 3,660 tasks over 183 chunks. It now names the operation that waited, too.
- An operation "waited 1 min 46 s" in a job of 43 s. The table now says that its times are summed over slots.
- The bar of causes had the operations' colours, so blue meant both compute and `spin_up`. It is now shades of one colour.
- The grey area of bytes on disk rose to the memory axis's "100%", as if a disk were full. The legend now gives its scale.
- Left: the longest tasks of `heatwaves` were each executor's first, presumably importing, and nothing says so. A job of futures is "done" although its call raised.

**Commands.** `jobs`, `usage`, `report` and `why` worked from the analyst's file after a failure. `why` does not know the key in the error's first line if Dask fused
that task, and now says to use the one in the note. `report 9.9` spoke of "job 38654705673".

**Scripts.** 56 short uses of Dask distributed were run on both, with only the import changed. Futures, `scatter`, the executor, joblib, resources and `LocalCluster` agreed. These did not:

| Use | What happened | Now |
|---|---|---|
| `submit(f, client.compute(x))`; likewise `map`, `scatter` and `delayed` | **A different answer, silently:** `f` was given a tuple, so doubling 10 gave `(10, 10)` | An error. Giving the bare value would be as wrong for whoever means the tuple |
| `futures_of(x.persist())` | **An empty list** | An error |
| `zip(names, client.compute([x, y]))`, or its `len` | **One item, silently** | **Not mended.** It is the shape that `dask.compute` gives, and cannot be told from `(values,) = ...`. Only changing what `compute` returns would do |
| `wait(x.persist()).done` | Empty, though it does wait | Left |
| `x.compute(scheduler=client)` | `AttributeError` | Works |
| `as_completed` or `.result()` on the items of `client.compute([x, y])`; `scheduler="distributed"`; `as_current`, `scheduler_info`, `restart` | Errors | Left |

**The flame graph's security,** by reading, and by `test_profiler.py`, whose two cases of attack failed before. The request carries only a job's id, the scheduler
checks it against the submitter's credentials, and the worker picks the processes, each of which serves one client. Two ways round that were closed:

- Where py-spy was not beside the worker's Python, it was looked for on `PATH`. A task that could write to a folder there could have its own program run unconfined by pressing the button.
- py-spy follows a process's id for 5 s. Had the executor ended and its id gone at once to another's, it would have read that one. The race was not staged, only the end.

py-spy still parses, unconfined, memory that a task controls. A flaw in it would be a way out, and it was not audited.
