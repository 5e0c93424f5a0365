# Graphs that outlast their workers

**The problem.** In the night, sixty graphs share one scheduler, so each gets about 2,000 tasks a
second and lasts a quarter of an hour or more. With 32 workers and a death every 30 s (`b4250a0`),
110 of 120 million tasks were done after 2,030 s, and then nine in ten of the tasks finishing were
repeats. We had put this down to the price of recomputation ([recovery.md](recovery.md)). It was
worse: the graphs were not converging at all.

A full night takes too long to learn from. What showed the causes was the core alone, against
workers that answer at once, with its clock running forty times fast: one graph of 400,000 tasks,
16 workers and a death every 2 s. That takes 15 s to run, and `tests/scheduler/test_steady_deaths.py`
is a smaller, deterministic form of it. Cells give tasks recomputed, and whether the graph ended
within 600 virtual seconds. They are single runs.

| Cumulative change | stencil | shuffle | random |
|---|---|---|---|
| None | 618,000; stuck near a quarter | 946,000; stuck | 635,000; stuck at half |
| Backups | 88,000; **ended** | 1,254,000; stuck | 533,000; stuck |
| Every small value lapses; one wide repair at a time | 75,000; ended | 1,590,000; stuck | 518,000; stuck |
| No mass revival; backups before reviews; a cap on reviews | 64,000; ended | 350,000; **ended** | 183,000 at 321 s, and advancing |

With real processes, 16 such graphs and the same deaths had 12 graphs unfinished after 200 s at
first, 8 with backups alone, and ended in 99 s with all the changes.

## Backups

The earlier entry says that copying long-lived values cannot help, since copies are lost at the same
rate as values. That compared the rates and forgot the prices. A lost value of a random graph calls
for many released ancestors, at some 20 µs each in Python. A copy that is one entry of a column is
ordered, promoted and replaced by numpy, for a microsecond or two.

* **Which values.** Small ones that are still held a tick or two after they were made, and whose
  lineage is at least three tasks. A shuffle's pieces are left out: they are remade once, when their
  merge comes, but a backup would be replaced at every eighth death.
* **When.** We designed a threshold that followed the observed rate of deaths, and dropped it
  unbuilt. Few values live that long, and a wave gives no notice.
* **Droppable or not.** Backups began as surplus copies, which a worker may drop for memory
  (`d664cac`). Then a promotion needed a message to adopt each, and a mass drop could stall the
  scheduler. Now they are ordinary copies, ordered only while the holder's memory is under 30% used.
* **Small checkpoints** use the same column. A stencil had 81,880 copies re-ordered one at a time
  for its 12,436 checkpoints, since old ones are kept and each death took an eighth of them.
* **Hot values.** Any value with eight readers used to get a list of copies, which a sweep walks in
  Python. A small one now needs as many readers as there are workers.
* **Keeping tiny values on the scheduler** would have made this benchmark immune, since its values
  are 8 bytes. It would do nothing at 1 kB, so it was not built.

## Four ways in which repair defeated itself

Backups alone mended only the stencil. A histogram of task states found the rest.

1. **Remaking the lowest 512 lost values of each slice at once** took all of a graph's share when
   the share was small. Now all small values lapse. They are revived early only when slots are idle,
   which is also what a silent wave on real machines had seemed to call for.
2. **A remade value revived everything made from it.** When one batch woke too many readers, they
   were all sent for review, including those that had run long ago and been lost since. So remaking
   twenty of a shuffle's inputs remade 12,000 pieces whose merges were minutes away. This was the
   shuffle's real trouble. We first blamed too many merges being mended at once, and rationed those,
   which changed nothing by itself. The ration stays; we did not measure it apart afterwards.
3. **Reviews never ran out**, because finding a task unready is as quick as reviewing one. Backups
   were ordered after reviews, and so were never ordered. They now go first, and a task is not sent
   for review while 512 others wait.
4. **A sweep outlasted the gap between deaths.** Only the full night showed this one: for 90 s the
   count of recomputed tasks stood still. Sweeping 120 million tasks was charged as 830 steps, or
   20 s, though it needs well under a second, and each death began it again. Reviews wait for the
   sweep, so damaged graphs stood still while healthy ones ran. A sweep is now charged for what it finds.

None of these could give a wrong answer, and all end when the deaths do. So neither the simulator nor
the chaos run, which check progress after the last fault, could object.

## The ration had a bug of its own

The soak stopped at seed 5042, with one worker idle for ever. In a crowd a worker takes from every
queue in turn, and stopped at the first that it could not empty, which used to mean that it was
full. Now it could also mean that the queue's first task was waiting for a lower one, in a later
queue. Shorter runs of 10 and 20 million transitions had passed. It is now a test.

Going on to every queue then had a cost that only a full night showed. After 1,900 s with a death
every 5 s, the rate fell from 40,000 tasks a second to 4,000, with stalls of half a second. Every
worker was trying every queue of every graph that had a backlog of reviews, hundreds of them left by
dead workers, and being put off each time: 77 million times in all. The long steps starved the
reviews, which kept the backlog. Queues are now tried lowest first, so the first refusal settles it,
and a graph that has refused is left alone for the rest of the step. On the core alone, with twelve
graphs, refusals fell from 202,000 to 2,800.

## What is left

The night now ends (`docs/performance.md`), but its first finished run recomputed 56 million tasks, most in its last
1,000 s. Random graphs that had repeated a tenth of their tasks when three quarters done repeated about
as many as they had in all by the end. Hardly any value was being lost by then. Our reading, not tested,
is that a graph keeps only its latest 50,000 checkpoints and remade values, so a lapsed value that looked
cheap is not, and its ancestors are remade more than once. Raising that limit is the first thing to try.

## On the rebuilt core: large graphs take turns

Cuts ended the standstills above, but brought a cost of their own. A night on 16 workers with a death
every 5 s had done a fifth of its tasks after 11 minutes, and was stopped. By then it had ordered 59
million backups for 32 million runs, of which 7 million were repeats. The scheduler's core was full:
30% went on skipping stale entries in its queues, and 27% on sweeps and reviews. The machine was
overloaded by other work.

**The wrong rule was fair sharing.** A shuffle holds every piece until its end, and a random graph
about half of its values. Thirty of them growing side by side come to hold 45 million, and each death
takes a copy of a sixteenth of those. That is thrashing, and no cheaper copy would be enough: by our
estimate, even a rewrite of cuts to avoid every scan would spend half the scheduler on upkeep at the peak.
So that was not built.

Instead such graphs pool their turns, and the one with least left to do takes them
(`policy/load_control.py`). It applies only to graphs that hold 30,000 values or more, and only while
deaths take that many every ten seconds. On the core alone, with sixteen graphs of a million tasks, 32
workers and a clock that ran five times the processor time, on a busy machine, after 600 s:

| | Tasks done | In the last 300 s | Graphs ended | Repeats | Backups ordered |
|---|---|---|---|---|---|
| Equal shares | 8.3 million | 2.2 million | 0 | 215,000 | 36 million |
| Taking turns | 12.6 million | 5.8 million | 4 | 204,000 | 25 million |

Those are single runs of the first form of `benchmarks.parts.night_core`, with the threshold for deaths
scaled to the smaller night.

With that, the full night ended for the first time with a death every 5 s: `night --workers 32 --parked --builders 6` on c6d81b6
took 2,900 s, through 463 deaths, and recomputed 1.5% of its 120 million tasks. It had about 5 of the machine's 32 cores, and
the scheduler's was full. So the target of 15 minutes is not shown, and would need over twice the 60,000 tasks a second that it reached at best.
