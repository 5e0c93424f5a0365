# Doing without workers that their peers cannot reach

## The problem

On 1,000 machines, a tenth or more had [bad links to their peers](bad-links.md). Hedged fetches mended that for small values. But in the
large simulator, with a tenth of 1,000 machines reachable only through the scheduler, an anomaly of 500 GB took 1,728 s instead of 47.
A fifth of all its chunks queued for the scheduler's one link. Fetches timed out in that queue, their tasks were handed back, and
what had arrived was fetched again.

## The options

- **Placing by pairs**, from a table of who can reach whom. Not built. An exchange needs every pair, so no placement helps it.
- **Relaying through other workers.** Not built. It would spread the load where only some pairs fail, but not where a firewall
  or a dead tunnel cuts a machine off from all its peers.
- **Leaving such workers idle.** Built. The safety half only gained a flag, which makes a worker look paused.

Fetches are poor evidence. A stencil's worker has two peers, so one bad worker makes half of its neighbours' fetches fail, and
by the time a chunk's fetch fails, a tenth of the roots are already in the wrong place. So workers try a few links when they join, in both directions,
since the usual fault in a lab is a port that can be dialled from but not to.

Seconds in the large simulator, with 200 workers on links of 60 MB/s, of which 20 are cut off from all peers. The scenarios are `walled-anomaly` and
`walled-rechunk`, with chunks of 50 MB, and `bad-links` and a tree, with 80,000 tasks and small values. They were run on 09868ea or before,
when the anomaly still [moved far too much](moves-and-silences.md).

| | Anomaly | Rechunk | Stencil | Tree |
|---|---|---|---|---|
| Sound links | 28.9 | 7.5 | 40.1 | 40.6 |
| The relay alone | 362 | not done in 15 real minutes | 40.2 | 40.8 |
| Isolated before the graph begins (`--start 20`), unless there is a backlog of small values (eca866f) | 38.0 | 9.0 | 44.7 | 41.9 |
| **... unless all values are small** | 38.0 | 9.0 | 40.6 | 40.9 |
| Found out only after the graph has begun | 289 | 179 | | |
| **... and their large values made again** | 61.1 | 12.3 | | |

The last row reruns 5% of the tasks. With chunks, under 1% of fetches use the relay. **With small values 18% still do, on purpose**: the third
row has none relayed, which was the target, but it gives up a tenth of the slots to get there. The model's relay is free for small values, and
the real one costs about 0.13 ms a fetch, so on a scheduler that is nearly full the third row could win.

## Wrong guesses

- **That isolating them would be enough.** The fifth row is little better than the second: what they already held still had to pass the relay.
- **That failures and successes arrive in a fair order.** A failure takes 3 s and a success none, so a sound worker that drew three bad partners looks
  bad for a round. That happened to 2 of 180. So values are given up only after a second round, and only once for each worker and graph.
- The first version sent its results with any `Pong`. The simulator's forged, stale `Ping` then changed a worker's state, which promise 3 forbids.

## Left

- A worker whose links fail for less than about a third of its peers is seldom isolated, and those chunks use the relay.
- With over a third of the workers failing, none is isolated. Two sites that cannot reach each other relay half of everything.
- A persisted graph's values are never given up, so they are relayed.
