# H70: an executor that hung as it started, and could not be killed, kept its task

**Found by:** An independent tester.

**How it showed.** An analyst's home folder hung on one machine. A new client's task stayed on that worker, which showed as active, while a healthy one stood idle.

**Cause.** If another process is already looking a path up, Linux has the next wait for it, and not even SIGKILL ends that. The fix of [H54](bug-h54-one-hung-start-pauses-everyone.md) killed the executor, but its batch came back only once it had exited.

**Fix.** Half a second after it was killed, one that was never ready and has started no run is left to the pool, and its slot goes on as if it had exited (`runtime/worker/slot.py`). It cannot run anything with that signal pending.

**After testing the fix.** An independent tester showed that the freed slot then got every task of a client whose executor worked, and started a new one for each, since the working one lay in another slot. While any lingers, an idle slot now gives its client's executor to the pool.

**Test.** The scripts under `H70` in `tests/bugs/cases.toml`.

**Cost.** Such processes stay until the folder answers. So that they do not pile up, a worker that has 32 lets go of no more, and a further one keeps its task until then, as before. Pausing such a worker was tried, and taken back: where all workers see the folder, it would have stopped the clients whose executors work. As in H54, those wait while the new client's tasks have every slot: a tester saw 7 to over 20 s a call on a single worker.
