# Surviving a restart: the state folder

This entry is about the drivers. What the cores decide after a restart is in [its sibling](restart-cores.md).
It was written afterwards, from the code and its history, by a tester who had built none of it.

## The problem

The first version lost every graph with its scheduler, finished detached jobs included. Keeping them needs
a copy of the state that outlives the process and the machine, costs little while nothing fails, and can never
make two schedulers, or one with an old copy, both give orders.

## Replay the log, or rebuild from inventories

| | Rebuild from inventories | Replay, acting only once synced | Replay, then reconcile (**built**) |
|---|---|---|---|
| Written without faults | Submissions, grants, seals and shares | Every step | Every step |
| Waits for the disk | Those | Every round trip | Steps that cannot be undone |
| Fingerprints of released values | Lost | Kept | Kept |
| Finished writes, which no worker holds | Repeated | Kept | Kept, but for the last moment's |
| Code that decides after a restart | A second way to build every table | The core, and an inventory | The core, and an inventory |

The first two were [ruled out by reasoning](restart-cores.md#three-designs), and have no figures. The core is
deterministic and its steps were already encoded for the event log, so the third costs one more write a step.
The event log itself would not do: it is pruned, may have gaps, and holds no recipes.

## The folder

```
lock
epoch-1799140000/
    about.json                 the version, and whose state this is. Without it there is no state
    snapshot-7                 the core and the ledger as they were when log-7 began
    log-7, log-8               each step's user data, ledger entries and stimuli, in checksummed frames
    user-data-<graph>-7        a living graph's recipes and results, up to snapshot-7 and since its last such file
    pulse
set-aside/                     the last state that could not be trusted
```

The *ledger* is what only the driver knows: each session's token and owner, and how many of a client's messages
have taken effect. It is logged with the step that it precedes, so it always agrees with the core. A client keeps
what it has sent until it hears that this is synced, and repeats the rest. So a submission can be cut anywhere.
Recipes go to the log first, which means that a small graph costs no file, and that one sync covers everything.

## Syncing

A step is written before it is acted on, so a killed process loses none. A thread syncs the log every 50 ms, and at
once for [a step that cannot be undone](restart-cores.md#three-designs). That step's instructions are held until then, and so are
all later ones, which keeps their order. If the disk falls a tick behind the scheduler stands still, because workers
keep only three ticks of reports to say again.

## When the disk fails

At first a failed write or sync deleted the state, and a new one was begun when the disk allowed. But a graph's files were copied
from the logs, which had gone. So one second of a full disk failed every graph of that time at the next restart, even days later, and
confirmed detached jobs with them.

| Option | Why not, or why |
|---|---|
| Stand still until the disk works | It alone loses nothing, but a full disk would cost the night, and `status` could not say why |
| Keep the unwritten log in memory | It has no bound, and a file whose sync has failed cannot be trusted again |
| Free a reserve file | Whatever filled the disk takes the room, and it does nothing for other faults |
| Make a graph's files from the spools (**built**) | The spools have everything already. Mending is then an ordinary snapshot, and no graph is less durable than another |

The spools run ahead of the log by whatever is in the inbox, so the ledger counts each graph's messages, and a snapshot files just so many.

The old state is not deleted at the failure either. Until a step that cannot be undone, it is what a power cut would have left,
so only that step removes `about.json`, before it is acted on. A state that was merely left behind could pass for current. Since many steps can now be lost,
the core asks for a sync before it has used the tickets that a restart skips.

**What is left:** a scheduler that ends after such a step, and before a snapshot has succeeded, loses every graph. On a busy cluster that step comes at once.

Wrong guesses:

- **That a job could be judged safe before its sync.** If that very sync failed, the job was confirmed once the state had been deleted. It is now judged when the answer is sent.
- **That a successor should work on without its disk too.** A full disk is a likely cause of a crash, and starting on it deleted a sound state. It now refuses to start.

## Snapshots

A forked child writes the snapshot, while a new log begins. One is due when the log would take 6 s to replay, when it is
longer than both 256 MiB and the core, or after five minutes. At first it was 256 MiB alone, and a large state was
forked too often while its graphs arrived (00a345d). SIGTERM ends with a snapshot and no step after it, so the next release
replays nothing. Every replayed step must give the digest that it gave before, or the state is refused.
The version includes a digest of the saved classes' fields, since unpickling would not notice a new one.

## Epochs, and never two schedulers

Each start has an *epoch*, larger than the cluster file's, the folder's and the clock's seconds. A state has an *origin*, the epoch
in which it began, which is part of job ids, fetches and fencing tokens. A restart keeps the origin and skips 2^28 assignment
numbers, so that none which a lost step gave out is used again.

A lock cannot fence: a frozen process keeps it, and a network file system may ignore it. So a scheduler **renames the state** after its own epoch before
reading it. Its predecessor counts a sync only if its own path is still there afterwards, so all that it could not undo is
in what the successor read. Workers and clients never go back to an earlier epoch.

An old copy looks just like a state whose last steps went with the power, but may lack a grant. So each step that was waited for leaves a signed *mark*
outside the folder: beside the cluster file, and with whoever hears of the step. A resumed scheduler takes no step for 0.7 s while they dial. If any mark
is ahead of the state, that is set aside, and its graphs fail.

## The standby

It watches the `pulse` file, which changes four times a second. It takes over after a second's silence if the lock is free, and after a lease if
it is not, but never while the scheduler answers at its port. A wrong guess wastes time and no more, because of the rename.

## What it costs

From `python -m benchmarks.parts.state_costs`, on c6d81b6 with four workers. Other work started on the machine during these runs and took
its load from 1 to 78, so only the first pair is from a quiet one.

| Three alternating pairs | Without a state | With |
|---|---|---|
| One task's round trip, median of 300, ms | 3.4, 2.1, 3.3 | 4.8, 6.2, 9.5 |
| 300,000 empty tasks, s | 2.83, 2.62, 3.00 | 2.87, 2.94, 4.65 |
| ... the scheduler's processor time, s | 1.63, 1.44, 1.79 | 1.80, 1.90, 2.32 |

The main job is `real-night --engines tidegraph --nights calm`, with and without `--keep-state`. These ran in turn on a quiet machine of 32 cores, with the code of c4eb458.

| | Seconds | Median |
|---|---|---|
| Without a state | 35.8, 34.0, 30.4, 29.4, 32.1, 34.0, 32.3, 31.8 | 32.2 |
| With | 36.4, 34.8, 33.1, 34.5, 32.7, 31.1, 32.5, 25.4 | 32.9 |

That is 2.3% by the medians and 0.3% by the means, against a gate of 3%. The runs vary by more, and the state was slower in six pairs of eight. The machine's processor time was 6% higher.

A power cut that takes the log's last 0.1 s, in the middle of a stencil:

| Stencil | Tasks run again |
|---|---|
| 300,000 empty tasks, which take about 3 s in all | 24%, 51%, 44% |
| 19,200 of 1 ms | 4.9%, 5.3%, 5.4% |
| 1,600 of 20 ms | 2.0%, 1.9%, 3.8% |

That is more than 0.1 s of work. Values that the lost steps released are on no worker, and are made again from further back.

## At scale

| Run | Code | Until work resumed | Run again |
|---|---|---|---|
| 1,000 encrypted workers on 100 machines, 2 million tasks, and three real power cuts on the scheduler's machine (`benchmarks/results/machines.json`) | d683c3e | 16.8, 12.1 and 15.8 s | None, as counted in the tasks. No worker was lost |
| 800 workers on one machine, 20 million tasks resident, one kill (`python -m benchmarks restart`) | e86efc0 | 9.8 s | None by the time it was stopped |
| 800 encrypted workers on 16 machines, 20 million tasks of 10 ms in ten trees, and two real power cuts (`restart --shape tree --cluster-file`) | df6f7c7 | 31.3 and 27.6 s from the new process's start | 1,918, or 0.01%. Every answer was right, after 1,045 s |

The second was **cut short**: it went on at only 6,273 tasks a second, so its answers were never checked. An earlier attempt also resumed, and ran out of time.
On a quiet machine the state raised a round trip from 3.2 to 5.3 ms, and no cost showed in throughput (45ce171).

The third **misses the gate of 30 s in one restart of two**. Each worker sent and got 6 to 10 messages. Its scheduler had four cores, and its seconds went:

| | Snapshot and log | Recipes back into spools (2.1 GB) | Until the first worker is back | Until the last |
|---|---|---|---|---|
| First | 12.0 | 9.9 | 5.5 | 3.9 |
| Second | 7.6 | 9.0 | 3.6 | 7.4 |

Our guess was the cold disk, so 26b4509 read the recipes ahead while the log was replayed. On eight cores, with the same graphs, an emptied page cache and no workers, the first two columns
then took 6.6, 6.3 and 5.9 s, against 5.9, 7.5 and 6.8 without. `py-spy` found about a second in reading files. So it is not the disk, and that was taken out. Why the same work took three times as long
under load is not known. Serving recipes straight from the state's files would remove the second column.

Two earlier tries of that run were given up, and show what a saturated scheduler does. Ten stencils of 1 ms tasks ran at 3,900 tasks a second, with a message for each.
And in both, five graphs that came after the first five were still uploading a minute later, since uploads are not read while the inbox is behind. The run that finished let its workers join afterwards.

## What the audit found

[The third audit](audit-of-the-third-round.md) ended the scheduler over 200 times under load. With its state unharmed no plain graph was lost, and with it harmed no answer was wrong.
The faults were all around the state, and none in it: chains of futures were refused, a cancellation was reported that nobody had heard, `why` read
only the last log, and workers could wait on a frozen scheduler until its successor's lease had run out.
