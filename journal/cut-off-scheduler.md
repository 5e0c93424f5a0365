# A scheduler that is cut off

**The problem.** A standby watched only the scheduler's pulse on shared storage. A scheduler that lost its network kept its pulse, so it was never replaced, though the standby, the workers and the client could all reach each other. A job had no answer 120 s later.

Taking over is always safe, since the successor renames the state before it reads it. So the question is only when it helps.

| Rule | Outcome |
|---|---|
| Take over if the standby cannot reach the scheduler | The standby may be the one that is cut off. And it misses a cut that spares the standby |
| Stop the pulse when no worker is heard | A pool that has died would cost the cluster its standby, and a partial cut would be missed |
| Workers that lack a scheduler call the standby | It shows the direction that matters. But the standby needs a port, and workers must learn its address. Only the scheduler may write the cluster file, and a worker that it cannot reach cannot be told |
| **The pulse names the workers that are not heard, and the standby dials them** | Chosen. Workers and the protocol are unchanged, and a standby that starts after the cut can still judge |

A standby takes over if more workers answer it, under the incarnation that the scheduler has lost, than the scheduler hears. Each must have been unheard for a third of a lease, on top of the ticks that make it silent. That is about 10 s by default, so workers keep their values.
A worker that is returning to a restarted scheduler counts as heard until its lease ends. Otherwise two schedulers could take turns for ever in front of a crowd that is slow to dial.

**Limits.** The standby must be able to reach workers' ports. A scheduler with no workers, or one that only clients cannot reach, is not replaced. A firewall that lets both machines dial most workers, and lets those dial neither, has the two take turns.

**Tests.** `tests/faults/test_standbys.py`, in network namespaces: whole, one-way, partial and flapping cuts beside a job of `at_most_once` tasks, and three cuts that must change nothing.
