# H73: a slow state disk idled the whole cluster

**Found by** a chaos run beside a program that wrote gigabytes: every slot idled for 2.2 s.

**Cause.** After any step that could not be undone, every later order waited for its sync, though few rest on it. And once a sync was a tick old no step was taken at all, because workers forget their reports when their lease is renewed.

**Fix.** `state/overtaking.py` lets an order go ahead if a restart would make it good: runs, copies, and the release of values that can be made again. News, grants, and whatever destroys something kept still wait.
While a sync is overdue, a ping gives only the lease of the last durable tick. So workers answer, and forget nothing that the disk lacks.

| Option | Outcome |
|---|---|
| Only raise the limit on a sync's age | Any announcement or submission still held up every order |
| Let other graphs' runs pass those of a graph whose start is unsynced | A worker takes a lower assignment for stale. So the core gives such a graph no work until it hears `Durable` |
| A flag on `Ping` that says to forget nothing | It would allow slower syncs still, but workers would keep reports without bound |
| Announce a plain graph without a sync | A power cut could then repeat its writes after its client had gone on |

**What still waits.** Every order waits for the one sync after a worker joins, goes or ends a silence, and after a changed value or a repeated write, since any order may rest on those. Syncs of over 0.4 leases (6 s) let leases run out, so the scheduler then stops, as for a hung disk.

**Chaos beside a stalling disk does not pass yet.** One run of CI's command had its whole folder on a loop device that stalled for 3 s in every 6, on five busy cores. Every answer was right, and orders flowed through the stalls. But two slots idled for 2.4 and 3.0 s, each held for an `at_most_once` run that awaited its grant, and two large graphs took 64 and 65 s, for reasons not looked into. So CI still runs that stage last.
To lend such a slot was weighed. A granted run might then wait behind a long task, and a death meanwhile would fail its graph.

**Cost.** One more step for each graph. The scheduler's log has one more kind of stimulus, and its settings one more field. Logs from before replay as they did.

**Test.** `tests/faults/test_slow_state_disk.py`. It replaces an expected failure which wanted a graph to be announced while its sync was held. The simulator's disk is instant, so it could not see this.

**Slow syncs no longer refuse anybody.** Every answer queues behind a sync that something waits for, such as the one after a worker joins. At 4 s clients took that for silence, and a submission or `status` raised `SchedulerUnavailable`.
The scheduler now sends `DiskAwaited` each second of a slow sync, and that renews a client's patience. After 30 s it stops, so a disk that hangs is still an outage. `test_nobody_is_refused_while_a_sync_is_slow` shows it.
To answer out of turn was weighed. It would not help while no step is taken, and an answer could overtake the news of its graph's failure.

**Writes that hang.** The log is written on the event loop, so that a killed process loses no step. On a frozen file system the scheduler then answers nobody, and a client gives up after 4 s. The outside checker showed that once its excuse was tightened, for a hang of 4.7 s and for repeated ones of at most 1.5 s. `test_a_submission_outlasts_a_write_that_hangs_for_under_six_seconds` is expected to fail. No fix has been tried: writing on the thread would make every kill a power cut.
