# Missing never means empty

**The problem.** Twenty bugs had one shape: a start found nothing in a folder, went on, and so made the real copy an old one for good. `home.py` answered each with a note of its own (a clean stop, a failing mirror, a host name, a time of birth). J44 showed why that cannot end: every note is on a disk that can be rolled back with the state.

**The rule.** A start accounts for every copy that the last one had, or the operator gives that copy up by a command (`state/roll_call.py`). Each folder has an identity file with a drawn name, the last epoch that used it, and its inode. A register beside the cluster file has the same.

| Option | Verdict |
|---|---|
| Identity files alone | Not enough. An emptied disk must catch up by itself, and a bare mount point must not, and neither has a file. So the register keeps each folder's mount, which counts only if the very folder is not there |
| A name with no epoch or inode | An old copy under a mount point has the name, and so has a backup's |
| Go on without the mirror after a clean stop, or if it was failing | That is J44. It is allowed only for a cluster with no jobs whose state has gone too, or whose mirror was on scratch space |
| Refuse an emptied default state as well | The register is in the same folder, so it cannot be away. A refusal would bring nothing back |
| Treat the default mirror like a given one | Storage that hangs would stop the scheduler, and one that is late would stop a start. Both are promised not to |

**The default mirror** is in the cluster's folder on checkpoint storage, which tasks cannot see. Each call to it has a deadline, and it never stands in. It is needed when the state is missing or is a copy.

**A graph that is too large, beside a detached job.** A snapshot files its data in the `--state-mirror` alone, and a start reads it there. Pausing all steps until then would close the gap before that snapshot, but a long upload would pause everybody again and again. It was not built.

## What no system can do

- **A destroyed only copy.** With one place, no byte of the job is left anywhere. Its collector gets `GraphLost`.
- **A rollback with no witness.** A disk that is rolled back is, bit for bit, one that stopped then. If no other copy can be read, a scheduler can only always wait or never wait. It always waits for a `--state-mirror`, and never for the default one. The same holds for a backup from before the mirror was first given, which looks like its first use.

## Cost

A start, and so a failover, now waits for a `--state-mirror` that is down, even one that had been failing. So does one whose mirror's disk was replaced, until `tidegraph give-up`. A former folder that hangs costs one start 10 s. The source grew by 190 lines: `home.py` lost 385, but the deadlines and the command are new.

A `LocalCluster` with a state and one worker, both folders on one local disk, three alternating runs on a busy machine:

| | Without storage | With storage, and so the mirror |
|---|---|---|
| One task, median of 150 (ms) | 6.5, 5.0, 5.6 | 7.2, 8.4, 8.9 |
| A literal of 100 MB (s) | 0.85, 0.53, 0.91 | 0.64, 0.97, 0.89 |
| 100,000 tasks (s) | 1.29, 1.16, 1.30 | 2.01, 1.42, 1.41 |

It was not measured on NFS, where a small graph waits for two more of that storage's syncs.
