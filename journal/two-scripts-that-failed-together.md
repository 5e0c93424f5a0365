# Two scripts that failed together

**The problem.** CI failed on 0.3.0's files, which had passed before, in H11's `hung_spill_disk_holds_up_readers.py` and H52's `busy_gpus_waiter_keeps_the_front_still.py`. No output was kept. **The cause is not proven,** since neither failure could be made to happen again.

**They are not near their bounds.** Neither script has changed since. Each was run six times on four cores that other work kept full, five of them at once.

| Script | Bound | Seen |
|---|---|---|
| H11 | 65 s | 46.5 to 50.5 s, of which 45 s are the wait for the disk |
| H52 | 30 s | 0.4 to 2.9 s |

**They started together.** Jobs start longest first, and these two were recorded at 54.0 and 53.6 s, with none between them. So one short event is likelier than two bugs. These were looked at:

| Guess | Finding |
|---|---|
| Each took the other's port | No: each had its own network namespace |
| A test killed them by old pids, which wrap every 80 s in CI | Reading found no such kill in the scripts' kit or the fault tests' rig. The stand-ins for Slurm do trust files of pids, but only one such test lasts that long |
| A sync of the state took over 4 s | That raised `SchedulerUnavailable` from any question after a worker had joined, and both scripts ask just then. It is [mended](bug-h73-a-slow-sync-idles-the-cluster.md). But beside a later run of CI, a probe saw no sync or write of over 0.5 s in 15 minutes |
| They had no processor as they started | Both give a worker 60 s or more to join. The kernel shares processors by session, so a job of one session can get 2% of a core beside jobs of many. That was seen on far fuller cores than the runner allows |

A script's output and its cluster's logs are now printed when it fails, so the next failure will name its cause. H63's one failure was its script's, [which is mended](bug-h63-dropped-persist-keeps-its-turn.md).

**Found on the way.** H52's script had come to take 156 s in place of 56. A closing client now waits 22 s for a scheduler that has gone, if one of its tasks may be running, and this script has four. The kit now tells its clients that it has killed their cluster, as `LocalCluster` does.

**A second try.** Each was run nine more times on three cores, three at once beside two or three busy loops. Six of those were from a checkout outside the workers' folders for data, which is [what failed chaos](changed-checks.md#what-ci-found-from-a-folder-that-workers-cannot-read). All passed: H11 in 46.4 to 47.5 s, and H52 in 0.4 to 0.8 s. Those runs were of the present code, not of 0.3.0. The cause is still unknown, and neither script has been changed.
