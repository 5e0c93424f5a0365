# Workers whose messages arrive late

## The problem, and how we knew

`test_late_replies_race_with_stealing_and_deaths` timed out once in CI. It runs a stencil of 192 tiny
tasks in 8 layers while three of six workers have links that are 1, 4 and 10 s late, and allows 90 s.
The job was done a moment after the limit, so nothing had hung. Run 96 times, the test took 43 to
95 s when it passed, in steps of 10 s, and it failed 6 times.

A worker was judged only by silence: the time since *any* answer. A link that delays everything by
10 s is silent once, and then delivers an answer every second like any other. So its worker was given
a share of each layer, and each layer waited 10 s for its report. Retraction could not help, since
the answer to that comes over the same link. No promise was broken, because the fault never stopped.
But in the simulator one such worker among twelve made a 0.4 s stencil take 380 s. A cluster was
far better off without it.

We had seen this twice and let it pass. The test was the slowest of its file, and nobody asked why.
And [the audit](closing-audit.md) noted that the `late-replies` benchmark spent 70 s on its last 150
tasks, guessed the cause, and stopped there because promise 4 did not apply. **A fault test that
usually needs three quarters of its limit is already reporting something.**

## Options

A worker is *late* if its last `Pong` answered a ping more than a tick old, which is 1 s by default.
That limit has a useful property: the next ping has been sent by then, so a worker that was only
paused answers that one too, and is late for no time at all.

1. **As before** (60dc2f8).
2. **Late workers get tasks only if nobody else can** (938d500).
3. **They get tasks while the prompt workers' backlog is more than twice their lag** (kept; measured at 7fedcde).

`python -m benchmarks.parts.late_workers` runs the production cores in virtual time, with 12 workers
whose links turn late as the graph is submitted. These are medians of five graphs, in seconds.

| Graph, and its mean task | Late links | Without those workers | 1 | 2 | 3 |
|---|---|---|---|---|---|
| stencil, 0.002 s | one, 10 s | 0.4 | 380.1 | 10.2 | 10.2 |
| stencil, 0.002 s | three, 1-10 s | 0.5 | 350.1 | 10.3 | 10.3 |
| stencil, 0.002 s | half, 2 s | 0.7 | 76.1 | 2.5 | 2.5 |
| stencil, 0.1 s | one, 10 s | 18.2 | 382.1 | 18.7 | 18.7 |
| stencil, 0.1 s | three, 1-10 s | 22.2 | 273.3 | 22.6 | 22.6 |
| stencil, 0.1 s | half, 2 s | 33.2 | 79.3 | 33.3 | 33.3 |
| stencil, 20.0 s | one, 10 s | 1101.4 | 1056.0 | 1111.6 | 1046.6 |
| stencil, 20.0 s | three, 1-10 s | 1333.2 | 1067.0 | 1360.8 | 1040.2 |
| stencil, 20.0 s | half, 2 s | 2003.0 | 1082.9 | 1968.7 | 1080.9 |
| tangle, 0.1 s | one, 10 s | 20.6 | 30.4 | 20.8 | 20.8 |
| tangle, 0.1 s | three, 1-10 s | 23.6 | 61.1 | 23.7 | 23.5 |
| tangle, 0.1 s | half, 2 s | 33.4 | 91.5 | 33.2 | 32.9 |
| shuffle, 0.1 s | one, 10 s | 17.6 | 34.4 | 17.5 | 17.5 |
| shuffle, 0.1 s | three, 1-10 s | 21.5 | 36.4 | 21.3 | 21.0 |
| shuffle, 0.1 s | half, 2 s | 32.1 | 30.6 | 31.9 | 28.8 |
| tree, 0.01 s | one, 10 s | 1.9 | 110.1 | 10.1 | 10.1 |
| tree, 0.01 s | three, 1-10 s | 2.3 | 100.2 | 10.2 | 10.2 |
| tree, 0.01 s | half, 2 s | 3.4 | 15.2 | 3.4 | 3.4 |
| tree, 1.0 s | one, 10 s | 190.0 | 244.4 | 190.2 | 187.1 |
| tree, 1.0 s | three, 1-10 s | 230.6 | 248.4 | 230.8 | 201.3 |
| tree, 1.0 s | half, 2 s | 341.1 | 221.0 | 340.8 | 212.6 |
| chains, 20.0 s | one, 10 s | 1270.3 | 1177.8 | 1295.2 | 1175.6 |
| chains, 20.0 s | three, 1-10 s | 1651.6 | 1175.2 | 1520.5 | 1175.2 |
| chains, 20.0 s | half, 2 s | 2149.1 | 1173.5 | 2119.3 | 1173.5 |

Option 2 is simpler, and as good wherever tasks are short. But it throws away a slot that a 2 s delay
hardly affects when tasks take 20 s, and with half the links late that nearly doubles the time. Option 3
was at least as fast as the better of the other two in every row.

On real processes the unchanged test now takes 13 to 26 s, and passed 96 times of 96 on each of 633fa6e and 31c8f57. `late-replies`, with 58
late links among 800, went from 91.3, 91.4 and 90.2 s to 27.3, 30.7 and 26.9, in turns (2790b12 and 633fa6e). So the
audit's guess was right. Its rate of messages is as it was, and short of its target: 37,000 to 47,000 a second
before, and 41,000 to 47,000 after.

Not built:

- **Treating a late worker as silent.** Its values are sound and its peers can fetch them at once, but
  their readers would be parked.
- **Giving it up.** That recomputes what it holds, and it would only join again.
- **Running its tasks elsewhere as well.** This would remove the one wait that is left. But it repeats
  side effects without a death, which a delay shorter than the lease is promised not to do.

On 100 real machines with 800 workers, a tenth of the machines began to send everything 2 s late, 20 s into a stencil
of 600,000 tasks. It ended right in 51 s, with nobody given up and nothing rerun (df89011, one run). The old code was not
run beside it.

## How it works

A late worker stays among those *accepting*. It is only left out of the two lists from which workers
are filled. So it still takes backups, which matters when it is the only other machine, and its queue
can still be retracted. `lateness.py` works out the backlog once a tick.

The backlog comes from estimates, and an estimate of zero must not keep a task from the only free
worker for ever. So the time for which every prompt worker has been busy without finishing anything
counts too, and the backlog is endless if a task is too big for all of them.

## What a review found in the first version

All my trials had a prompt majority and one kind of task. An independent review of 633fa6e tried others.

| Case, in virtual seconds | Before | 633fa6e | Now | The change |
|---|---|---|---|---|
| Slow loads, each with a quick sum; 1 prompt and 40 late | 30 | **500** | 30 | The backlog was priced by the last task to finish. Now by the heads of the queues |
| 12 chains; 1 prompt and 11 late | 69 | **240** | 69 | Nobody is passed over whose lag is within twice the median slot's |
| Five workers 1.2 s late, and one 10 s | 212 | 212 | 39 | The same |
| A stencil beside another user's oversized tasks | 150 | **201** | 1.8 | Those count only if they fit no prompt worker |

The median bounds the harm of any wrong guess at half the slots. It also covers an overloaded scheduler,
to which everyone looks late. Then 13,769 of the simulator's random workloads ran, about 10,000 of them with
lasting or flapping lags, and every graph ended.

The review also found that **the fix weakens the test that prompted it.** On 633fa6e its late workers ran
2 to 16 tasks, mostly 2, instead of 23 to 45, so the one that is killed has no report under way. That test is unchanged, and
`test_a_worker_dies_while_its_reports_are_still_on_their_way` was added to keep the race. Likewise
`late-replies` now drops 2,700 to 6,200 stale `Finished` reports a run, not 53,000 to 65,000.

## What is left

- Tasks given out before the first late answer cost one lag: the 10 s in the table's short rows.
- The backlog is the whole cluster's. On a saturated cluster a late worker is used, and may then get part
  of a small or deep graph, which waits for it as before while other graphs keep the slots busy.
- A lag shorter than a tick is not noticed, and can cost that much for each layer. A longer lease has longer ticks.
- If most slots are late, a deep graph waits for them at every layer, as before.
