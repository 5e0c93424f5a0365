# T88: a program counted the fence after a fault, or in a sticky folder

**Found by** independent testers. [T44](bug-t44-task-sees-the-fence.md) has the earlier fixes, and the one that was withdrawn for corrupting data.

## After a writer is lost

**How it showed.** In [the closing check](closing-check.md#on-9924baf3) (F27), a writer was killed or frozen within a chunk. A program that precedes the write was run again, and counted three hidden entries for none.

**Cause.** The lost run's draft kept the fence in sight. And in a graph with no chain of writes, the fence settled for good as the first draft was begun.

**Fix.** A run signs its drafts' names with its task, assignment and process. Before a task starts a program, it removes those whose runs are over (`executor/lost_drafts.py`). A fence settles only once a write has been made.

| To tell that a draft is lost | Verdict |
|---|---|
| A lock | It cannot tell a frozen writer from a live one, and some shared file systems keep locks to one machine |
| Its age, with live writers beginning again | A slow writer could be robbed every time, and a bag's rows cannot be read twice |
| Seal every value that precedes a write | A task that is fused with its write has no value to seal |
| **Ask the scheduler, unless its process has ended on this machine** | Chosen. The second is needed since a worker may start that very run again |

**Cost.** An empty file for each write until the fence settles. A program's start lists each unsettled fence's folder, and asks the scheduler if it finds a draft. It then waits while that draft's worker is silent, or the scheduler is away.
Doing so before every task would cover compiled code, but one silent worker would then hold up all of a graph's slots for a lease.

## In a sticky folder

**Cause.** Such a folder was given no permit, since another account's rival could not revoke it. But nor can that rival remove a fence that is in sight there.
What it really lacks is the right to set the attribute that asks whether the client lives. After 30 s it would have taken a live graph for dead, and written beside it.

**Fix.** The folder's owner conceals its fence as anywhere else. If others may write there, it changes that attribute unasked every 5 s.
Sticky folders within two levels of the root, such as `/tmp`, are left as they were. Every machine has its own, and a worker whose own has no attributes would write there with no error.

**Cost.** `tar` of such a folder can then fail with "file changed as we read it". If its client is killed with its children, other accounts wait 30 s for each write of the same names, until the owner next writes them.

## An error in place of a wrong count

Where the fence has to stay, a command that is sure to take it now raises before it starts (`executor/fence_sights.py`): `cp`, `rsync`, `tar` or `zip` of a tree that has it, with no filter, and `ls -A` or a bare `find` piped to `wc`. Its system calls cannot tell these from right programs, but its words can.
That refuses such a command beside a write too, which used to see the fence. Scripts, other pipelines and compiled code still escape. The test is `test_no_usual_program_counts_or_copies_a_fence`.

## Tests

`tests/bugs/test_hidden_folders.py` kills and freezes three kinds of writer. It also has F19 and F20, for which the earlier fix was withdrawn, both with a permit and without. The sticky folder's are `test_a_program_between_two_writes_to_one_folder_sees_no_fence` and `test_a_client_shows_that_it_lives_where_other_accounts_cannot_ask`.

## Still open

- A folder that can have no permit: it has no attributes or no room, or is sticky, and another account's or the system's. A permit in the folder above would be missed by a rival that may not write there, which is F19 again. Waiting for room would hang graphs that wait for each other.
- A rerun after one of the graph's writes has been made or staged. The fence has settled, or the staging folder holds finished work. Never settling would let a folder that is emptied midway be filled again in part, with no error.
- Compiled code after a lost write, as above. And a writer that is lost just as it makes the fence, in a folder of over 256 entries.

**Closed.** [Fences have since left these folders](one-lasting-folder.md), which replaces what is open above.
