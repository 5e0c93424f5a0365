# Resuming after a restart: what the cores do

This entry is about the decisions. The state folder, epochs and sessions are in
[the drivers' entry](restart.md).

## The problem

A scheduler that dies takes every graph with it, although the workers still hold nearly everything
that was computed. A new process needs the old one's state, and the workers have moved on since any
copy of it was made.

## Three designs

Only the third was built. The other two were ruled out by reasoning, so they have no figures.

**Rebuild from the workers' inventories.** Only submissions are kept on disk, and each worker says
what it holds. Nothing is written for a task, which is attractive. But a value that has been released
is on no worker, and its fingerprint is then nowhere. If it must be remade later, it has to be taken
as different, and everything made from it rolled back. So the first death after a restart would start
a deep graph over. Finished writes return `None`, which no worker keeps either, so every one would be
repeated. Grants, seals and shares would each need a log anyway.

**Replay the log, and act on nothing until it is synced.** A restart is then only a pause. But each
round trip waits for the disk, so a slow or busy disk slows the whole cluster. And an inventory is
still needed, for messages that were on the wire.

**Replay the log to wherever it ends, and reconcile it with inventories.** The log is synced in the
background, so a power loss can cut off steps that were acted on. The cores treat those as never
having happened: a run or value that the state does not list is cancelled or released. Only a step
that cannot be undone waits for the disk (`Sync`).

| A step waits if it has | Or else, after a power loss |
|---|---|
| A grant | An `at_most_once` task could start twice |
| A changed fingerprint, or a repeated task in a graph that writes | A file could hold one draw of a random value and the answer another |
| An announcement or a failure | Writes could go on behind a client that has its answer |
| A join, or the start of a graph | A write could be running where the state would not look |
| A dismissal | A worker whose work was redone could come back with the old values |

## Finished work is not done again

The simplest reconciliation cancels every run in flight. That throws away a ten-minute task which
finishes during the outage, and fails any graph whose `at_most_once` task was running. So a worker
keeps its last three ticks of reports, and says them again. The gate drops those that the log has.

If the log ends before the oldest report that a worker kept, none of its runs counts. Otherwise a
reader's result might be accepted without its input's, and a later rollback would stop at the gap.
That takes a disk which is over two seconds behind.

Nothing is assigned until every worker has returned or been dismissed. One worker that died silently
in the outage therefore idles the cluster for a lease. That was chosen over fencing each graph by
itself, because it makes the argument short, and is within the 30 s allowed.

## How it is checked

A negative seed runs the simulator's workload with a scheduler that crashes after any step, and
again while it recovers. Many crashes lose everything since the last `Sync`. The simulator
takes its own records back to that step, so each order is still judged by what the scheduler knew.
The soak does this for one seed in four. [The model checker](model-checking.md) covers small cases
exhaustively.

## Wrong guesses

- **That a failed graph could wait for the end of recovery to be removed.** Its client's last recipes
  were ignored meanwhile, and a later `Attach` was told that the graph was unknown, not why it failed.
- **That `Locate` was a harmless thing to say on rejoining.** It could cross an announcement, and let a
  write be repeated while the client returned the older answer. Four thousand random runs missed that,
  and the model checker found it. An announcement now names the request that it answers.

## Not waiting for the dead

The lease that one dead worker cost every graph was later given up for harmless graphs that write nothing, and for new ones. They go on once no worker
has arrived for 1.5 s. Going on from the first arrival would give that worker all the roots, and write off the values of those that are merely slow to dial.

Graphs of unknown code still wait: after a power cut, the missing worker could be running a write that the state does not list. A killed process loses no step, so
proof that the log is whole would free those too. That was not built, since lapses, mirrors and old copies all bear on it. Persisted and detached graphs run, but are announced only at the end.

The first version gave work to a worker whose link had come up before its inventory, and the order was dropped with everything else for it. Seed -788 found that.

### Nor for those that were silent already

On 30 machines, six were destroyed 9 s into the night, and the scheduler was killed 12 s later. It was back in 4 s, but the night's graphs have the user's own code. So they stood for 17 s more, while six leases began afresh, and the night took 64 s for 31.

| Option | Verdict |
|---|---|
| Go on counting a silence through the restart | Not built. If the scheduler's own link was the cause, sound workers would have only seconds to return before their data was given up |
| Prove that the log is whole | Still not built, for the reasons above. It would also cover deaths during the outage, which still cost a lease |
| **Sync the end of every silence** | Taken. A worker that the state has as silent has then been given nothing since, so no graph need wait for it. It costs one sync for each silence that ends |

Persisted and detached graphs are still announced only once every worker has returned or been given up. The night has not been run on many machines with this.

That night's small graph of 33 s probably had all its tasks on a destroyed machine; the log of that epoch was not kept. A run is taken from a silent worker only once another of its kind has returned, even if its graph is known to be harmless.
Lifting that answered a lone task within 7 s in the simulator, in place of a lease. But five scripted races demand the wait, so it was not kept. It is in the commit "Try superseding the first run of its kind in a harmless graph".
