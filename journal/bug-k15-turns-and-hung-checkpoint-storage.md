# K15: waiting for a turn, and hung checkpoint storage

**Found by:** The developers, who wrote both down as limits.

**How it showed.** With a file system that never answers mounted over `--checkpoint-dir`, a new client's trivial task was still waiting after 65 s.

That large graphs on a crowded cluster took up to 133 s is from [runs of the chaos suite](audit-of-the-third-round.md#promise-4-on-a-saturated-cluster). A default run of that suite on an overloaded machine showed it once more, at fafc80a: of 12,163 submissions under 614 faults, one large graph took 63 s, and made steady progress throughout. Every other check passed. No fix has been tried. `test_a_graph_ends_within_a_minute_of_the_last_failure_and_its_compute_time`, in `tests/sim/test_busy_clusters.py`, shows such a wait in the simulator, and is expected to fail: among 60 users, a fair share of four slots cannot do 10 s of work in 70 s. [H10](bug-h10-deep-debt.md) is a small case of a wait for a turn that passes 60 s.

The 133 s was a map's, in a run whose command was not recorded. A shorter run of the same seed and kinds of client now passes on four cores, with a worst recovery of 33.2 s, again a map's, under 50 faults:

```sh
python -m chaos run --seconds 170 --faults 25 --restarts 8 --seed 104 --clients 1 --large-clients 0 --script-clients 2 --analysis-clients 1 --workers 8 --outages
```

[A more crowded run](closing-check.md) still fails. A map was unread after 106 s and two graphs took 73 and 67 s. Once [results were fetched together](futures.md#results-that-are-read-singly) no map was late, and two graphs took 64 and 61 s.

**Cause.** A confined executor hides the checkpoints' folder before it runs anything, and waits for the storage to do so. A wait for a turn has no bound.

**Fix.** Partly. Before each executor is forked, a helper hides the folder in a mount namespace, which the fork server keeps (`runtime/confinement/shelter.py`). While helpers get no answer within 2 s, executors start from the last such namespace, and never touch the storage. Libraries are not preloaded meanwhile, and tasks do not see what has been mounted privately since.

Such a worker also kept the tasks that it had been given, for as long as the storage hung, though others stood idle. Now one whose executor has not started 10 s after it was forked ends it, pauses, and hands its tasks back. It goes on once the next has started. It pauses only briefly if another client's executor works there ([H54](bug-h54-one-hung-start-pauses-everyone.md)). Draining it instead could lose the only copies of its values. Libraries are not preloaded during any such hang, since that would hold up the fork server.

With only Landlock, the helper leaves a set of rules instead, and executors take the last one during a hang. They then see what an executor that had started before it would. Rules are not kept while a secret in a folder for data has yet to be made, and not used once the policy or its paths' other names have changed, since they might leave one open.

A worker that joins while the storage hangs has neither. Its executors withhold all of `--checkpoint-dir`, which tasks may not use anyway. Where that is a mount point, this needs no answer from the storage. It is not done if another mount shows the folder, since that name might hold a folder for data and be left open.

That left such a worker waiting if `--checkpoint-dir` lies deeper in the hung mount, or has another name, and is inside a folder that tasks may use. A folder cannot be hidden without being looked up, and at first the choices all seemed bad:

- Starting the executor without hiding the folder would show its tasks everyone's checkpoints once the storage answers.
- Hiding the storage's whole mount point needs no answer from it. But a task that reads its own data there would then find none, which turns a wait into an error or a wrong answer.
- Leaving that mount out of Landlock's rules would let its lookups wait, and stay truthful. But each open would be refused once the storage answered, and a task that passes over unreadable files would be silently wrong.
- Covering it with a FUSE mount that nobody serves would make only its users wait. They would have to be killed afterwards, and it needs `/dev/fuse` and a mount namespace. It was not built.
- Hiding the whole mount, and holding back only the tasks that [name a path on it](blind-workers.md#looking-before-a-task-starts), would free the rest. But that search misses a path from a settings file, and such a task would take its data for absent, where today it waits.
- Noticing that a task has touched the cover, and discarding its run, comes too late: it may already have acted on what `exists` told it.
- Starting unhidden, and hiding the folder as soon as the storage answers, is a race with any task whose own lookup is already waiting.

## Gates

The FUSE option was then built, since its tasks need not be killed after all (`confinement/gates.py`). An executor covers the hung mount with one that nobody serves, so only tasks that touch it wait. A keeper outside the confinement waits for the storage, hides the folder, and mounts the result over the gate. It answers the waiting calls with `ESTALE`, on which the kernel walks their paths again. So a task gets its data late, and never sees it missing.
An error from the storage is no answer, or the keeper would find nothing to hide.

**Still open** on machines without user namespaces or `/dev/fuse`, where such a worker pauses.

Executors now have a recorder that can hold their calls, which needs neither. So it could serve as a gate: leave the hung mount out of Landlock's rules, hold each call that names it, and end the run when the storage answers, before the task sees a refusal.
That was not built. Landlock's rules cannot be widened, so the held run must be killed, and an `at_most_once` task that only waits today would fail. The recorder's filters also miss `execve`, and resolving a path there would hang the recorder itself.

**Test.** In `tests/bugs/test_admitted_waits.py`: `test_a_new_client_is_served_while_checkpoint_storage_hangs`, `test_a_worker_with_only_landlock_serves_new_clients_while_storage_hangs`, `test_a_worker_that_hung_storage_holds_up_leaves_its_tasks_to_others`, and `test_a_worker_may_join_while_checkpoint_storage_hangs`. `test_a_task_waits_for_its_own_data_on_a_hung_mount_and_gets_no_checkpoint` shows the gates. `test_its_tasks_reach_no_checkpoint_when_the_storage_returns` failed with mount namespaces when the folder was left open on purpose. With only Landlock it passed even so, since the test's storage returns as another file system, which no rule allows. They need root and FUSE.

**Cost.** With `--checkpoint-dir`, each executor's start takes one more fork and mount namespace, or a second set of rules. Workers' event logs have one more field. An executor that starts behind a gate has two small processes beside it.

**A bound that can be checked.** The guarantees no longer count any wait for a turn as compute time. They give 60 s, plus the longest chain, plus the work over the graph's share of the slots. `tests/sim/test_bounded_waits.py` checks that beside endless work, after a death. At first 13 of its 40 seeds failed, and those had waits with no end. There were three causes.

| Cause | Fix | Seeds left |
|---|---|---|
| Long runs that cannot be stopped took every extra slot too | Only memory limits a starved user's first extra slot | 3 of 40 |
| A run could be stopped, but its user had more weight, or the freed slot was another's extra one | After 20 s, a slot is lent beside any run | 0 of 40, and 4 of 160 |
| A graph's tasks waited for workers whose guests kept them looking busy (seed 113) | A graph that has run nothing for 20 s may take its tasks anywhere | 3 of 160 |

For the last, making a guest's graphs take turns at its queue was tried first, and changed nothing.

**Still open.** In the three seeds that are left the graph moves steadily, but gets 0.6 to 0.8 of its share. In two, another user's long task has a whole slot where her share is less, and nobody's only slot is taken. In the third, the user's own graphs of longer tasks are forgiven their debts every 10 s.
Lending a slot beside every such task would meet the bound in the simulator, whose processors are free. On a real machine it would double the processes and give nobody more time, so it was not built.

**Cost.** With many starved users, a worker may have more extra slots than its own, and they slow its other runs.

## A chaos run that missed the bound

In one run of CI, on a machine that lost up to a fifth of its time, a job of two graphs of 100,000 tiny tasks ended 60.3 s after the last fault ("large persisted random", seed 241123851117999).

A replay of the scheduler's log ruled out the first guesses. The core used under a quarter of a processor, and the job never stood still. The cluster was full. In each 4 s, the job's tasks had 1.5 to 4.5 s of slots, while three users with longer tasks had 3.5 to 11.6 s each. Its tasks took about 39 s in all, which the check counts as none.

So this is the same fault: a graph gets less than its share. [Keeping slots](keeping-slots.md) has the causes and their fixes, also for the three seeds above. The check is unchanged.
