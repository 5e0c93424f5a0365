# A thousand machines

## The question

No graph has ever finished on 1,000 machines. One machine cannot show what a thousand real links do to the scheduler, nor whether busy workers are mistaken
for lost ones. With a tenth destroyed and a tenth cut off, is a stencil of 2 million tasks right, within 1.3 times its work? Does a rechunk of 250 GB need routing through groups?
And what does the death of a holder of 40,000 values cost, while 300 peers fetch them?

The scripts are first tried on 20 machines, since only there do they meet confinement, separate clients and real partitions together.

**Clusters of more than 500 machines were refused.** So the runs are on 500, with two workers on each for the stencil, which gives the scheduler the same load.

## What they showed

One run each, in `benchmarks/results/five-hundred.jsonl`. Every answer was right.

| Run | Result |
|---|---|
| The stencil on 996 workers; a tenth destroyed at 70 s, and a tenth cut off from 100 to 145 s | 272 s, 1.23 times the work on the live slots. 0.31% rerun, and no healthy worker given up. The scheduler used 87% of a core, about 120 µs a task, and 0.34 GB |
| The holder's death, with 300 peers | Noticed after 0.75 s, with one report from each peer. Done 6.8 s after it |
| The rechunk on 896 workers, at 4ba06162 | 135 s. **156 sound links were called slow,** with 374 isolations. 2,079 values were made again, and 676 GB sent |
| The same at ebf40099 | 103 s. One link called slow, with 159 isolations. 73 values made again, and 494 GB sent |

In that rechunk, trickles were put down to between 30 and 170 machines at most looks, so a few always seemed slow. Each verdict made nearly every worker drop its merges' fetches, and the barrier was completed 14 times.
Such a *jam* now lengthens a verdict, and stops ballast. We take the second run's isolations for failed tries of links, while 800,000 connections were opened: almost no merge ended for 50 s.
So failed tries no longer count in a jam either. That last step has only a simulated test. Its price is that a worker which turns walled or unsteady during a jam is found only afterwards.

## Does an all-to-all need routing through groups?

In the large simulator, `--meeting` makes each first fetch from a peer take time on both links. These are `thousand-rechunk` with sound links of 60 MB/s, and 250 MB for each worker.
Routing 900 workers through 30 groups would be two exchanges among 30, one after the other. We simulated one, and added the 4 s in which a link carries its 240 MB again.

| A meeting costs | 30 workers | 100 | 900, directly | 900, through groups |
|---|---|---|---|---|
| Nothing | 7.3 s | 7.5 | 8.1 | About 11 |
| 2 ms, about a handshake's arithmetic | 7.4 | 7.7 | 9.8 | About 11 |
| 28 ms | 8.1 | 10.2 | 32.5 | About 13 |

**So it does not, on a network where two machines meet in under about 4 ms,** nor on 100 machines even at 28. Groups double the bytes, and links are what the night waits for.
The 28 ms is the real run's 50 s, over each worker's 1,800 meetings. Those machines were joined by tunnels that delay the first packet to each peer. There groups would pay, for the first exchange. They were not built.
