# Rehearsing for a thousand machines

A thousand machines can be had for about a quarter of an hour, so their three runs had to be
[one script](../benchmarks/README.md#the-runs-for-a-thousand-machines) that had worked at smaller sizes. It was run in the large
simulator, with 800 workers on one machine, and on 100 machines. **The thousand were not started,** because they can be had only once, and the cores are not yet final.
[Another entry](tables-of-many-machines.md) has the tables, and `benchmarks/results/machines.json` every run. Each was made once.

## Measuring without trusting the engine

| Problem | Not chosen | Chosen |
|---|---|---|
| Tasks note their runs in a file, which a destroyed machine takes with it | A message from each task: 10,000 a second, and lost in a partition | Each machine sends its running totals twice a second. Those also give live slots, traffic and memory, with nothing to collect afterwards |
| A serial run of a 500 GB anomaly would hold it all | Sampled cells, which need the same pass over the data | Sums and squares by month, exact in doubles. Every cell agreed to 2.2e-7 at 50 GB |
| A median hardly moves if a piece is wrong or out of place | | The rechunk ends in a sum weighted by day, which must be exact |
| A larger record had a finer grid, and so other chunks | | The grid stays, and the record grows with the machines |

Dask's serial join is quadratic: 66 s for 390 partitions of 1 MB, and unfinished after 20 minutes for 6,250. So the night's joins are checked with NumPy.

## In the large simulator

`python -m tidegraph.sim.large thousand-stencil thousand-anomaly thousand-rechunk`, with links of 60 MB/s, and a tenth of the machines
able to reach only the scheduler.

| | Before badly linked workers were isolated | After (70d96e0) |
|---|---|---|
| Stencil, with two silent losses of a tenth | 238 s, 0.3% rerun | 237 s, 1.03 times its work, 0.1% rerun, 19% of fetches relayed |
| Anomaly, 500 GB | 1,728 s and 3,800 GB moved; 47 s on sound links | 38 s, 587 GB |
| Rechunk, 250 GB | The simulation had not ended after 25 minutes; 8 s on sound links | 10 s, 271 GB |

Its scheduler is 36% busy with that stencil, where a real one is 96%. Its anomaly has 23,000 tasks, and xarray's has 443,000.

## With 800 workers on one machine

The machine had a load of 120 to 190 from other work, so the times mean nothing. The stencil was right in the end, and both rechunks were. The anomaly never was.

- **Clients were refused while the workers joined,** having had no answer in 4 s. That would have cost the first two runs on a thousand machines.
  The driver now waits it out. The scheduler is unchanged.
- **The multiplexer was starved until it was given up,** and then a client and 667 workers missed their lease. The anomaly ended with `GraphLost`.

One false alarm: a small graph waited behind a blocked worker while nine idled. Only that worker had Zarr, as the client did, so the graph was bound to it.

## On 100 machines

| Run | Result |
|---|---|
| Stencil, 200,000 tasks, with both faults | 229 s, 1.05 times its work; 114 runs repeated; 0.07% of bytes relayed; only the 20 faulted workers given up |
| Anomaly, 50 GB, the scheduler killed at 40% | 46 s and 109 GB sent on 90 workers (d683c3e); 35 s and 83 GB on 100 (5066f79). Work resumed after about 6 s and 3 s |
| Anomaly, no fault | 33 s and 69 GB on new workers; **80 s and 125 GB, and 61 s and 107 GB,** when repeated on the same ones |
| Rechunk, 25 GB | 10.5 s and 27 GB; 9.6 s and 25 GB. A first try failed, since its task imported a library that the workers lacked |
| 2 million tasks on 1,000 workers, with three power cuts on the scheduler's machine | 279 s, and exactly 2,000,000 runs. The scheduler answered 10 to 12 s after each cut, and assigned work after 12 to 17 |
| The storm, with 294 peers | Right 15 s after the holder died, against 9 s in version 0.1. Noticed in 0.9 s, with one report a peer. A stall of 132 ms |

Where the record says d683c3e, the drivers had one later change, which moved that task to a lighter module.

**The slow anomaly.** Status reports every 2 s show the difference. In the quick run no worker held over 2.1 GB, and nearly all had work until the
means were made. In the slow one a few held over 3 GB within 10 s, against a median of 0.6. Then for 20 s only 18 to 44 workers had anything assigned, while up to 4,000
tasks were ready.

Replaying the scheduler's log gave the cause. Half of that graph's roots are constants, and half are loads. A kind that had not been timed was
priced by the last that had, so a worker whose first results were constants was given over 100 roots at once, against a median of 6. Once loaded, its
chunks did not pay to move. The first guess, that thefts were now priced too high, was wrong. With at most four untimed roots a slot (3f5faed), on other machines, three repeats
took **27.0, 26.5 and 27.0 s and sent 68 GB**. With the scheduler killed it took 35 s, and the rechunk 12 s.

That is still more bytes than the data has. In the simulator, a like graph moves its partial sums most: the months are reduced across the years and the variance
along them, and only one of those can be local. Next come whole chunks, moved for a slice of 4 MB because a dozen readers make a value *hot*.

**The night** was all right, four times. On 5066f79 the faulty one took 153 s, against 237 s for 577b56e on the same machines, which sent four times
the bytes. Dask had answered 16 of the 60 users after 300 s. On d683c3e it took 209 s and missed its gates. That run's wave came at 11 s rather than 30, because the clients started
late, so the gain may not all be the code's. The calm night on 5066f79 was no quicker than the faulty one: a machine was really lost in it, and its end
was again 26 s of waiting for one median. Status reports show single merges running for 30 s, presumably to compile numbagg's `nanquantile`, and one of them beginning after all the others had.

## What now limits the design

- **The scheduler's core.** At 9,500 stencil tasks a second it is 96% used, or 100 us a task, and the multiplexer takes 31% of another. In a profile,
  33% was choosing work, 18% recording reports, 12% receiving and 8% sending. The simulator expects a fifth of a thousand machines' fetches to need the relay, and there is no room for that.
- **It is not much cheaper with less to do.** At 990 tasks a second it used 56%. Every task then had an assignment of its own, and a step took in three reports.
- **A plan follows one order of the graph,** so an analysis that reduces along two moves more than its data.
- **Healthy workers are sometimes isolated.** One or two were in each night, one in an anomaly, and twelve at once in the storm. Those in the nights were used again,
  but once that gave up 872 values. Probably they were too busy to answer a knock.
- **Every machine compiles its own kernels,** and placement does not know which have.
- **A crowd of joining workers** can still keep a client out.
- **Nothing above 293 machines has been run** since the first version.
