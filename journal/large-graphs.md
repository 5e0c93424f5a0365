# Two million tasks on the client

Two problems showed only at full size. The first task of a 2-million-task tree started after 7 to
10 s, against a target of 10, and a profile of the other shapes found the random graph at 20. And in
the night, each waiting client kept about a gigabyte.

The machine was shared throughout (load 10 to 60 on 32 cores), and the same code varied by up to 1.5x.
"Before" is `b4250a0`, and the two versions took turns.

## Where the time went

Seconds for 2 million tasks, before, one run each:

| | Reading the graph | Searches | The walk | All of compiling |
|---|---|---|---|---|
| tree | 2.6 | 0.4 | | 3.2 |
| stencil | 3.7 | 1.0 | | 5.7 |
| shuffle | 3.7 | 0.4 | | 5.1 |
| random | 6.1 | 3.2 | 6.8 | 17.1 |

Sending the structure and the scheduler's ingesting it add about 0.6 s.

## The walk was making the random graph worse

The [walk](task-order.md) was made whenever the post-order held much, on the assumption that it could
only help. On a random graph of 300,000 tasks the post-order holds 70,406 values, and the walk 91,411.
Moving only the tasks that have one input, which is what graphs that skip the walk get, holds 77,504.

So for a large plain graph the walk now has a trial. It runs to the point where the simple order has
reached half its peak, and is given up if it holds 3% more than that order does there. The simple
order's peak is then less than twice what the walk's would have been, whatever the rest of the graph
is like. At 2 million the random graph holds 521,034 values instead of 607,948, and the step takes
1.8 s instead of 6.8. Graphs of Dask's task objects always get the whole walk, because in a rechunk
it holds more values on purpose.

The first version stopped nothing. It looked at the count between tasks of the post-order, and on
this graph the detours from the very first task run through nearly all the others.

## A depth-first order without a search

`unfolding.py` gets exactly the search's order from three passes over the graph's layers, by counting
paths. It replaces both searches: 0.9 s against 3.5 on the random graph. Where one search was enough
it gains nothing: 0.4 s either way on the tree, and 0.5 to 0.8 against 0.6 on the shuffle. It declines
a graph of over 256 layers or 2^62 paths, so a long stencil is still searched.

## Reading by columns

`blocks.py` reads 4,096 tasks at a time with `map` and numpy, and finds their keys in a hash table
made of arrays, where cache misses overlap. A block with anything unusual goes to the old loop.
Microseconds a task for reading 2 million, three runs each:

| | Loop | Blocks | Loop, keys made afresh for each use | Blocks, likewise |
|---|---|---|---|---|
| tree | 1.34, 1.31, 1.30 | 0.96, 0.89, 0.89 | 1.49, 1.37, 1.29 | 1.00, 0.98, 1.04 |
| stencil | 2.07, 1.88, 1.90 | 1.21, 1.19, 1.19 | 2.15, 1.94, 1.98 | 1.41, 1.44, 1.51 |
| shuffle | 1.85, 1.75, 1.86 | 1.37, 1.30, 1.36 | 1.85, 1.79, 1.88 | 1.39, 1.41, 1.41 |
| random | 3.38, 3.37, 3.32 | 1.90, 2.00, 1.87 | 3.52, 3.49, 3.56 | 1.77, 1.81, 1.72 |

At 20,000 tasks the two are level, so blocks start at 32,768. I had expected them to be three times
as fast. But every pass over Python objects costs 15 to 30 ns an item, and there are about ten passes.
The gain shrinks as tasks have more literals.

## The outcome

Seconds from `submit` to the first of 2 million tasks running, on four workers, with the four shapes
run side by side. These tasks record their runs, and so have four literals each. During the first
set the machine was also short of free memory.

| | Before | After | Before, second set | After, second set |
|---|---|---|---|---|
| tree | 4.2, 4.0, 4.4 | 3.4, 3.4, 4.5 | 4.0, 3.9, 4.7 | 3.7, 3.4, 3.0 |
| stencil | 6.7, 6.9, 7.0 | 6.7, 6.9, 6.6 | 9.4, 8.1, 7.4 | 6.6, 5.9, 5.3 |
| shuffle | 5.7, 5.9, 6.3 | 5.4, 6.3, 5.2 | 5.5, 5.8, 6.3 | 5.6, 5.2, 5.2 |
| random | 20.6, 19.7, 19.8 | 8.8, 9.3, 10.0 | 19.0, 19.2, 18.8 | 8.0, 7.6, 7.6 |

**The aim was 5 s for every shape, and only the tree meets it.** The shuffle's gain is not clear of
the noise. Whole runs of the random graph on eight workers went from 82, 93 and 94 thousand tasks a
second to 97, 99 and 113 at 100,000 tasks, and from 60, 57 and 54 to 89, 82 and 89 at 500,000.

Microseconds a task to compile Dask's `Task` objects, whose order is unchanged:

| | Before | After |
|---|---|---|
| tree, 500,000 | 2.4, 3.9, 2.3 | 1.4, 1.9, 1.5 |
| stencil, 500,000 | 6.2, 7.5, 6.2 | 5.8, 5.3, 5.1 |
| random, 500,000 | 9.8, 10.3, 10.8 | 6.7, 5.8, 5.6 |
| xarray's quadratic means, 144,006 | 6.5, 6.8, 5.7 | 5.4, 5.5, 6.5 |
| ... with Dask's part | 35, 33, 32 | 32, 37, 37 |

So real xarray graphs gained nothing that shows. Four fifths of their time is Dask making its layers.

## What lost, or was not built

- **Interpreting a repeated argument once** for each block (`8f3cee1`, since removed). Finding the
  repeats cost about what it saved. Only the stencil with four literals gained clearly, from 2.2,
  1.9 and 1.8 µs to 1.7, 1.5 and 1.2.
- **Touching keys' parts before hashing them**, to overlap the misses: 4.5 s against 4.3 without.
- **Matching keys by address**, with no hashing, might save a second on the random graph. It was not
  built, since it helps only graphs that reuse their key objects, as the benchmarks happen to.
- **Skipping the collection that follows compiling**, 2 µs a task or more on xarray graphs, with
  `gc.freeze`. Not built: it would keep putting off full collections in the user's process.
- **Other cores.** Threads cannot share this work, which is nearly all on Python objects, and
  [forking is unsafe](compiling.md).

## What a waiting client kept

A job held the graph's keys, to name a task that fails. Keys are allocated among their tasks, so they
kept every one of the allocator's arenas alive. `submit` and `persist` now pickle a large graph's keys
in blocks once it has been sent, and narrow its edges to 32 bits. Asking the scheduler for names was
the alternative, but it turns unusual keys into their reprs. `get` does not pack, as its caller holds
the graph anyway.

| Resident MB, graph dropped | tree | stencil | shuffle | random |
|---|---|---|---|---|
| Before | 741 | 790 | 850 | 837 |
| Keys packed, and all of the benchmark's `Graph` dropped | 333 | 163 | 777 | 309 |
| ... then `gc.collect` and `malloc_trim`, as the night now does | 114 | 141 | 299 | 130 |
| The same, after the changes above | 112 | 139 | 342 | 125 |

The job itself is 45 to 70 MB of that. The shuffle keeps 240 to 290 MB even without it, in nearly
empty arenas; what pins those was not found.
