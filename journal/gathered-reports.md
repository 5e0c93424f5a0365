# Reports gather by graph

## The problem

Sixty graphs on 10,000 scripted slots cost the scheduler 28 µs a task, and its profile looked flat. So we replayed a log of 2.1 million tasks, and fitted each function's time to the size of its batch.

| Of 53 s in the core | Calls | Seconds | For a call | For a task |
|---|---|---|---|---|
| Recording reports | 54,000 | 17.3 | 124 µs | 5.0 µs |
| Serving workers | 47,000 | 17.4 | 168 µs | 4.5 µs |
| Classifying workers | 1,560,000 | 3.9 | 2 µs | |

A step had about 1,000 tasks, but of 26 graphs. So nearly every report was a batch of its own, too small for NumPy. And all 1,000 workers waited for their turns, and were classified again at every step.

## What was tried

The machine was shared, and the same replay took 14 s and 25 s a minute apart. So the changes are told apart by counts, and timed only together. Each row adds to the one before.

| | What it changed |
|---|---|
| A waiting worker is classified once | 1,560,000 calls to 187,000 |
| A step records the five graphs that have waited longest, and any that cannot wait (`policy/gathering.py`) | 54,000 batches to 13,700 |
| No work is moved while the scheduler is behind | 50,200 orders to 42,300, and a quarter fewer workers for each graph |
| Past 1,000 slots, windows grow with the backlog, up to 4 s | 330 tasks an order early in graphs of 2 million, where a full window had been about 120 |

Three alternate runs of `scripted-night --tasks 60k` on a quiet machine took **74, 82 and 81 s, against 112, 108 and 103**. That is 39,000 tasks a second for 29,000, and still 2.5 times the ideal.

| Not built | Why |
|---|---|
| Workers of one graph report at the same moment | Half of the reports go with pongs, which all come at once |
| The driver sorts its inbox by graph | A pong may not overtake a report there, since it tells the worker that the report is durable. In the core both are in the log |
| Compile the core | A spike gave 1.6x, but every installation would need a build |

The simulator's witness expects each report to be recorded in its step, and its clusters are too small to be paced. So the soak does not cover this. `tests/scheduler/test_gathering.py` and the large simulator do.

**What is left.** The last fifth of the tasks take two fifths of the time. They are seams between workers' stretches and the tops of reductions, of which an order has one or two, at about a millisecond with its report.

## Small graphs

Their slowest waits were 3 s between the last input and the output's order. An output has a flag, and no flagged task was taken once the step's budget was spent, even by a prompt block. That is mended.
Eight trivial roots also went to eight workers, which looked idle only because the scheduler was behind. A busy cluster now gives a worker as many as it has slots.

## The question for 30 machines

Scripted workers move no bytes and start no executors. With real ones, is the night right, calm and under faults, and do small graphs wait less? And since eight executors compete with the worker's own threads for eight cores, do links carry more if executors are `nice`?

These took turns on the same machines, with 750 GB. Every answer was right. They are in `benchmarks/results/gathered-reports.jsonl`.

| | Seconds | Slowest small graph |
|---|---|---|
| Before (0a7b5722) | 29.5, 36.5, 30.3 | 0.58, 0.42, 0.51 |
| After (597474a9) | 30.6, 28.6, 33.6 | 0.50, 0.55, 0.72 |
| ... with executors at `nice 10` | 32.5, 32.0, 29.9 | 0.38, 0.72, 0.66 |

**Neither gains anything at this size,** where the scheduler is not the limit. So executors keep their priority. The night on 100 machines, where it was a limit, has not been run again.

With a fifth destroyed, a slow link and the scheduler killed, it took **64 s, or 2.1 times the calm median**, and one small graph waited 33 s. Of that, 17 s were [a wait for the dead after the restart](restart-cores.md#nor-for-those-that-were-silent-already). The runs on 100 machines had killed the scheduler only after their leases had ended.

## Sixty graphs of 2 million tasks

`scripted-night --tasks 2280k --gap 30 --memory-budget 3GB` has 120 million tasks on 10,000 slots, and a death every 30 s. It ran once, on the scheduler of d4072ece, on ten cores of a busy machine, with its state in memory-backed files.

It **finished in 2,466 s: 48,900 tasks a second, or 2.05 times the ideal**, against a target of 1.3. It reran 0.03%. Small graphs took 0.47 s at the median and 5.8 s at p99, before their fix above.

The scheduler held at most 3.13 GB, in samples 30 s apart. That is only because of the budget, under which about fifteen graphs run and the rest queue. With the default of 12 GiB all sixty would be admitted, and take about 11 GB.

A first try was stopped at 29,000 a second. We had pinned the scheduler to one core, which its snapshots' copying then shared. And looks for cuts took a fifth of its loop: each took 10 ms, where its pause assumed one. The pauses now follow all the frontiers together.
