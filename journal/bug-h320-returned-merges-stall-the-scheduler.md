# H320: merges that come back together stall the scheduler

**Found** in [a night of 2.5 TB on 100 machines](the-night-at-full-size.md#the-night-that-was-cut-off). The scheduler stood for 16 s with its core full, and every worker lost its link.

**Cause.** For each merge that a worker handed back, the core listed every split at the peers that had not delivered. One report had 222 merges, of a rechunk with 43,000 splits. 2cd11efb has the same code.

**Fix.** Merges with the same inputs share one list, until a copy is written off.

**Check.** That night's log of 21,130 steps replays with the same decisions. Its 95 steps with such a report take 4.4 s, against 31.8, and the longest 0.3 s, against 9.7. That is one replay of each on a busy machine. It has no test of its own, and has not run on many machines.

**Left.** It does not explain why two workers had filled their disks before the stall.
