# Cancelling does not interrupt a writer

## The problem

A cancelled run got a `KeyboardInterrupt` and five seconds ([letting runs finish](letting-runs-finish.md)). An exception closes files, which is right for an archive and wrong for an upload.
So 315 lines guessed which was which, from sockets, event loops and the objects on the stack. Each fix made the next bug: T138, T148, T154, T157, T173.
[T151](bug-t151-cancel-while-the-scheduler-restarts.md) and [T147](bug-t147-dropped-persists-run-meets-its-repeat.md) were the other half: a run went on after the call that ended it had returned, in silence.

## The rule

A run that has not *acted* is killed at once. Any other finishes, and whatever cancelled it waits or raises. To act is to change a path, start a process or reach a peer.

## Who decides, without a race

| Option | Verdict |
|---|---|
| The worker reads a word in shared memory, and kills if it is clear | A change can come between the look and the kill |
| A semaphore that the recorder and the worker compete for | No race, but the decision is in a driver, where the simulator cannot see it |
| The scheduler refuses a cancelled run's first change | The refusal is an exception in the task, and connections would have to wait for the scheduler |
| **The recorder holds the call until the worker's core gives leave** | Chosen. One state machine both gives leave and kills, so it does only one |

Leave is for a batch, and a run that acts ends its batch, so the leave spares no later run.

## What cannot be seen

No call says whether bytes on a socket are a query or an update. Hooks on fsspec and database drivers would miss GDAL, Arrow and every program. So any connection counts, and a reader of S3 finishes too, unless it is Dask's own or has `side_effects=False`.

- Making a socket is too early: importing `urllib3` makes one. So a stream counts at `connect` or `listen`, and a datagram socket as it is made.
- The C library tries `nscd`'s socket to look up any user. A local socket that is not there does not count.
- A run can use what an earlier one or an import left open, with no call that is stopped. While an executor has such an *outlet*, each batch asks for leave before it starts. Marking the executor for good was simpler, but one download would have made all its later tasks unstoppable.
- Where tracing is refused, every batch asks. So does one of only Dask's own code, which is not traced, if its graph has a writer.
- Not counted: changes of modes and dates, writes to devices, `logging`'s files, and Dask's staged files, which are safe at any kill.

## The graph stays

The first plan kept the old table of tickets by user, and removed the graph at once. But a finishing run may still pull a blob, its writer's turn must last, and `status` and `--force` need its name.
A failed graph already stayed for its runs, so a cancelled one now does the same. That deleted the difference between dropped and cancelled data, `cancel_with_reader`, and closing's special wait after a failure.
The cost is that dropped data behind a cancelled reader is stopped only once that reader's writers have finished.
Dropped data that a job still reads goes on whole, until its last reader ends. A closed graph that was failing, and is kept for its readers, is only halted. Closing waits for those of its runs that no reader wants, and force kills only those.

Later graphs with effects wait, as before, but that can now take hours. So only those of the same client do, or all the user's once that client has gone: a script that is killed and run again must not meet its own writer.

## Caps and shares

A finishing run is in no load, and at first policy did not see it. So a user with two clients could pass their cap without limit, by cancelling writers. Worse, an extra slot is lent only beside a run, so cancelling long writers that filled the cluster starved every other user until they ended.

| How to count them | Verdict |
|---|---|
| From pongs | Up to a second old, in which a loop can cancel many times |
| By the tasks that `Stopped` names | It names a whole batch, so one writer could use up a cap |
| **`Stopped` says how many slots they hold** | Chosen. Until it comes, each cancelled run counts as one |

The scheduler takes those off the cap, so a worker leaves them out of its allotment. Policy sees them as runs that cannot be stopped: they are billed while they last, and others get extra slots beside them.

## Dropping

`del data` waits in the finalizer, which the earlier fix had thought impossible. A collection can run a finalizer while its thread has a lock that the client's loop needs, so it first checks that the loop answers.
At first each finalizer had its own patience, so dropping the last of a loop's 30 steps in an outage took over ten minutes. They now share it.
`x = persist(...)` submits before it drops. Matching by functions' names is gone. Any persist with unknown code now starts 0.25 s late beside another unfinished one that it does not read, and the scheduler counts from that start.

## Exiting

Python ignores what an exit hook raises, and `os._exit` would lose the script's unflushed files. So the hook registers C's `exit(1)` to run once Python has finalized.
A child that `multiprocessing` has forked never finalizes, so there the hook wraps the `os._exit` that ends it.

Closing a `LocalCluster` waits only for its own process's clients. Others lose their scheduler, and are told so.
A killed scheduler of 0.3.0 whose log has a cancellation does not replay, so its upgrade is refused until that release has been stopped cleanly.

## Two tasks that did not unwind after a pause

An independent tester saw that once. Reading the old code gives two causes, neither of which was reproduced on it:

- After a pause longer than the lease, the `Cancel` reached a worker with no lease, which then killed without unwinding, by design.
- After a restart, the lost `Cancel` was sent again only after the `DropGraph`, which had killed the run.

Neither can happen now: the lease plays no part, and `DropGraph` follows the runs' end. Reading also showed that a cancellation could return before a worker had come back with a run that a power cut had made the scheduler forget. It now waits for that worker.
`test_cancelling_across_a_fault_of_the_scheduler` has two writers and an idle task, across a pause, a pause beyond the lease, and a restart before and after the cancellation.

## What killing showed

T123's task moves a table to a backup and writes it again. Killed in the middle, its next run moved the half table over the backup, read it there, and wrote the table afresh, which counted as mending it. Twenty rows were lost with no error.
Renaming a half-written file now counts as reading it, so that call fails and the backup stays.

## What the planted bugs showed

The simulator's faults seldom cancel a long run that has acted: three bugs planted in leave, and one in the cap, were first caught at seeds from 491 to 1,396. Its runs with caps now end by cancelling slow writers, and catch all four by seed 183.
A bug planted in the executor's wait for its lease survived too, because the recorder held the test's own mark until the lease came back. That mark is now unrecorded.
