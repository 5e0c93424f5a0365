# Undo a lost run for its rerun alone

## The problem

[Undoing a lost run](kernel-records-what-a-run-wrote.md) took its finished files away from everybody. Whoever had counted on one summed 1 for 4, with no error ([V171](bug-v171-other-looks-are-not-recorded.md)).
The files must be missing for the rerun, since nobody knows which are whole (T116, T165), and there for everybody else.

## The design

1. **The undoing is made on a second copy of the names.** Each path that it would change gets a hard link in a hidden folder, and the old steps run there. Only half-written files go for everybody.
2. **The rerun's recorder rewrites the paths of its calls,** and the entries of its listings. It traces them already.
3. **A draft replaces its file in one rename,** once the rerun has written it as often as the lost run had, and has closed it. The count keeps `ncap2`'s closed header from replacing a whole file.
4. **Disagreements raise,** also through automatic retries.

## Options, and why

None of the rejected ones was built. They fell by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| How to hide | Rewrite the call's path, below the caller's stack | Answering `ENOENT`, and letting the rerun write in place: others then read a short file. An overlay, which needs a user namespace |
| When to replace | As the rerun catches up | At its end: a script that waits for the task's status file would wait for ever, and a counter under a lock would lose updates |
| Other contents | Raise if the access time shows a reader, and the rerun had asked after a hidden path | Always raising, which refuses `cdo`, gzip and HDF5, since they write the time. Keeping the first, which the rerun's other results may contradict |
| A task's own reads | The recorder adds `O_NOATIME` to each read of a file that the run wrote | Stopping every read of every first run. Letting the rerun's reads void the evidence, which was built, and was silent ([V190](bug-v190-other-contents-unsaid.md)) |
| Empty files and folders | The rerun takes them over as they are | Drafts, which as locks would exclude nobody |
| Others' appends meanwhile | The lost run's lines stand for the rerun's, and the rest is appended | Raising, which refuses every shared manifest |
| A database's journal | One that is made beside an open draft is a draft too | Leaving it public: whoever opened the lost run's database would roll that back |
| V170's records of looks | They stay | Deleting them. A later job that has read a random split is right with them. Without them it raises at best, and is V190 on NFS |

## What went wrong on the way

- **A link changes a file's `ctime`,** which the rule for runs that cannot be undone takes for a repair by the user. So once one link is made, a full disk names the files, and does not fall back to that rule.
- **After a second loss** a Zarr array's folder seemed to hold somebody else's files. They were the first run's, still veiled.
- **An older test demanded the bug:** that a file which its script had read be drawn again.

## Figures

All are from real clusters on a busy machine.

| What | Result |
|---|---|
| The tester's five forms of V171: a later job, a listing, an earlier job, the same graph, another user | All right. Four were silently wrong |
| 56 kills of `cdo`, `ncap2` and `tar` | All right |
| 150 random programs, each killed once | All right. No finished file changed for others |
| 230 more, each killed twice, after the fixes of V191 and T230 | 221 right, and 8 raised. One added a line twice, since removing a file of a moved folder could not be undone. That is fixed |
| 130 before those, each killed twice | 129 right. One raised, having added to an old file and then rewritten it. One other met V191, before its fix |

## The price

- About 1,100 more lines.
- A rerun's executor stops at listings and at every other use of a path, for the rest of its life. First runs send one more unawaited message when they open a file again.
- A run that is lost while it undoes another now always fails and names the files.
- N201 and N202 are as they were.
