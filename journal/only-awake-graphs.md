# A tick looks only at the graphs that are awake

## The problem

Some twenty loops of each tick walked every graph, and each worker's turn ranked every runnable one. So 3,000 kept results filled an idle scheduler's core (K415), and 4,000 queued jobs with 31 s of work took over 200 s (H415).

## What was chosen

**Dormant graphs** (`safety/resting.py`). One predicate says that a tick would do nothing for a graph: it only keeps results, or stands unstarted in line. Each tick puts those to sleep, and the loops walk `Cluster.awake`. News rouses a graph where it is taken from `changed`, `repairing`, `stirred` or `unblocked`, so no sender has to remember to. A hundred more are roused in turn at each tick, for chores such as saving a dataset again. With no more graphs than that, every decision is as before.

The simulator checks after each step that every dormant graph without news still meets the predicate. It rouses only one or two in turn in most seeds, so that the turns cannot hide a graph that was forgotten.

**Lines** (`policy/sharing/lines.py`). Past a hundred runnable graphs, each user keeps the first few, and the others wait in a sorted list.

## What failed

- **One line, in the fair order.** A new graph's clock is 0, so every job of a backlog got one task before any got a second. Of 2,000 jobs, 850 were half done at once, each with values and cuts, and the core took 5 ms a job under the profiler. With young graphs in the order that they came, 40 were, and it took 1.9 ms.
- **Only the order that they came in** was not built. An old graph would wait behind an endless stream of new ones, so the old have a line of their own.
- **A count of ticks in each graph** (`absence`) kept every graph awake for ten minutes after a death. It is now a deadline on one counter.

## What still walks every graph

- The first tick after the workers change, and each while one is silent, queues every graph's chores. Those run a hundred to a step.
- A tick sums the bytes of all graphs if some user has a cap on memory, or some worker is full. So do a drain's rounds, a death and a client's leaving.
- A failed job that is kept for a retry stays awake, and so does a graph that waits for its source.
- If all of a line's first graphs are held back while workers idle, as by the limit on unstoppable tasks, the line empties into the runnable graphs, and costs what it did.
