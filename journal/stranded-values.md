# When the whole pool leaves

**The problem.** Spot machines and batch jobs go together. With default settings a job of 45 s never finished when its four workers were replaced every 20 s, though each had 5 s of notice and the job's progress was a few kB. Checkpoints were in the other workers' memory, and a draining worker handed its values only to a peer. Even with `--checkpoint-dir` it saved only what could not be made again.

**The rule.** While no worker accepts work, what the draining ones hold is saved in the order in which a peer would take it: first what cannot be made again, then what took longest for its size. Packs have at most 64 MB, so a grace that ends early still leaves some whole (`policy/stranding.py`).

Without storage the packs go to the *refuge*, on the state's disk. To the cores it is storage, so restoring, restarts and damage needed nothing new, and the simulator runs it on two seeds of three.

| Question | Answer | Rejected |
|---|---|---|
| Who moves the bytes? | The scheduler pulls them through the relay, and writes a shelf's format. Its checksums can be checked a piece at a time | The worker pushes a pack: that needs flow control of its own |
| Who keeps the limit? | The core, which knows what each value is worth. Values that could be made again get at most half | The driver: a cheap value that came first would keep a dataset out |
| When do packs go? | With their graph, or when room is short and none of their values is needed | At once when restored: the next pool may go without notice |
| Periodic checkpoints there too? | No. Every graph's would pass through the scheduler's one link, all night | |

**Limits.** A pool that goes without notice still needs `--checkpoint-dir`. The refuge is not mirrored, and a scheduler that is away during the drain takes nothing.

**Tests.** `tests/faults/test_refuge.py`.
