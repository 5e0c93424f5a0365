# Checkpoints on shared storage, and keeping a freed slot

## Packs

Copies in other workers' memory do not survive the loss of all workers, so a cut can go to storage
instead. The core only says what to write, read and delete. These choices are the driver's. They
were made by reasoning, and no alternative was built or timed.

- **One file for each worker and cut,** not for each value: metadata is what shared storage is slow at.
  The index comes last, so that values stream through once. It names the epoch, graph, pack and
  assignments, because a checksum alone would accept a good file in the wrong place.
- **Only the scheduler makes folders, and it renames one before emptying it.** If workers made them, one
  that thawed after its graph had ended would leave a folder that nobody owned.
- **A folder is made a quarter of a second after submission,** not at once: most graphs are over by then,
  and would each have cost three operations on storage.
- **Daemon threads, not `ThreadPoolExecutor`,** which joins its threads at exit. A hung mount would have
  kept a drained worker alive.
- **A write looks its values up one at a time.** Taking them all first would let a hung write hold memory
  that the worker's core believes to be free.
- **Patience is for progress, not for the whole file,** so there is no size past which a pack always fails.

Not tried: a real NFS or Lustre mount. The tests use a full `tmpfs`, and a pipe for a file that hangs.
A confined executor must look at the folder to hide it, so hung storage delays new executors.

## A freed slot must stay free

With three hung tasks on three slots, another user's ten trivial tasks had not ended after 30 s, the
first time that this was tried on real processes. The event log showed a slot freed after 11 s, as
designed. But the user stopped counting as waiting with their first assignment. Their next tasks were
queued behind the other two hung tasks, and the killed task was queued again on the freed worker. So
each preemption bought a handful of tasks.

Now the slot is *lent* for up to 30 s. Meanwhile the borrower's tasks are not queued on stalled workers,
and users who have runs elsewhere leave the slot alone. `test_a_slot_is_taken_from_hung_tasks_which_still_finish`
failed before, and now sees exactly one task killed.
