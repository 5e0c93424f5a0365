# What a death costs: checkpoints, and when to recompute

**The problem.** Inputs are released as their readers finish. Losing one value late in a stencil
therefore calls for its three inputs, which call for five, and so on back to the start. With a death
every few seconds, a long graph would never end.

## Checkpoints

Considered, by reasoning:

* **Replicate every value.** It doubles the scheduler's work, and a wave still takes both copies of
  one value in sixteen, after which the walk goes all the way back.
* **Keep released values as a cache.** It costs no messages, but what a dead worker had is a strip
  through the whole history, and the cache competes with live data for memory.
* **Copy and keep a value once its lineage is costly** (built). Lineage is summed over inputs that
  have one reader, and is the greatest over shared ones. An average looks fairer, but would scatter
  checkpoints through a stencil, and the walk would go round them. The greatest makes a clean cut.

Each task counts for a nominal cost besides its time, so that 32 quick tasks in a row are worth a
checkpoint too. Nothing is tracked in a graph's first half second.

The first threshold was half a second everywhere. On a stencil of 20 ms tasks, 16 workers and a
death every 3 s, that gave:

| Threshold | Recomputed | Makespan over work on live slots |
|---|---|---|
| 0.5 s, about 14 layers (quiet machine) | 29% | 1.34 |
| 0.075 s, about 4 layers (shared machine) | 2.9% | 1.06 |

The cone's area goes with the square of the interval, which we had underrated. A small copy costs
only the scheduler's time, and copies come at a rate of slots over threshold. So for small values
the threshold now grows with the cluster, reaching 0.5 s at 1,000 slots. Large values keep the long
threshold, since their copies cost memory (see `memory.md`).

Without faults, at 500,000 tasks of 1 kB, switching checkpoints off made no visible difference: 67,000
tasks a second against 72,000 with them for the stencil, and 64,000 against 71,000 for the random
graph, one run each.

## Recomputing at once can diverge

A rehearsal of the night, with 24 graphs on 16 workers and a death every 3 s, spent a growing share
on recomputation: two in five of the tasks finishing after 90 s. A shuffle holds all its pieces until the merges
start. If it holds L values and workers live for T, it loses L/T a second, and replacing each at
once stops all progress when that equals its share of the cluster.

Now, when a sweep finds more than 512 small values lost, only the lowest are remade at once. The
rest *lapse*, which is one numpy operation, and are remade when a reader is about to be assigned.
That needed almost no new mechanism, since the count of missing inputs was already only a lower
bound. Finding a reader unready is billed to its graph like assigning it, so that a shuffle does not
wake all its merges together and lose their pieces all over again.

A million zero-work tasks on 16 workers, with a death every 0.4 s, so that a worker lives 6 s:

| | Seconds | Deaths | Recomputed |
|---|---|---|---|
| tree | 6.5 | 16 | 16% |
| stencil | 17.8 | 44 | 16% |
| shuffle | 32.3 | 80 | 159% |
| random | unfinished at 40 | 100 | 150% so far |

The shuffle ends although its pieces outlive their workers several times over. The random graph is
the weak case: about a fifth of its values are live at once and their readers are far apart, so nearly
every read finds its input gone. The rehearsal above also failed to finish in 240 s after this
change. Graphs that take several times longer than a worker lives, and hold most of their values,
remain expensive. Large values are always remade at once, so they have the old weakness too. Copying
long-lived values would not mend it, since the copies must be replaced at the same rate.
(That last guess was wrong, and so was the diagnosis: see [steady-deaths.md](steady-deaths.md).)

## Recomputation must not overtake discovery

Soak seed 6758 ran one task 118 times after the last fault. We blamed lapsing, wrongly: nothing had
lapsed. Reviews are a stack, so that recomputation starts at once, and with tiny slices a lost
value's whole ancestry was remade and released before the next lost value was even looked at.
Lapsing has the same weakness at any slice size. A recomputed value with several readers is now kept,
like a checkpoint, if reviews or lapsed values are outstanding; and if there is no room for that,
all lapsed values are remade together. The seed's recomputations fell from 9,434 to 719.

## Checkpoints that were not there

In a full night, stencils had recomputed 58% as many tasks as they had finished, against 15% in an
earlier one. Between the two came wedges (`scheduler-speed.md`), in which a value and its readers
usually finish in one batch. The list of values to release was drawn up before checkpoints were
chosen, so a new checkpoint was released at once and the cut had holes. The counters had shown it
all along, 3,379 checkpoints and 741 copies, and we had not asked why. No answer was affected, so
neither the simulator nor the chaos run could object. The list is now filtered after the choice.
