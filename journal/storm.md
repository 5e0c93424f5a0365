# The storm, and late replies

Two failures of scale, measured from outside. All runs were on one 32-core machine that was
shared with other heavy work (load averages of 40 to 400), once each. Counts can be trusted;
times are upper bounds.

## One holder dies while 300 peers fetch from it

`python -m benchmarks storm`: 301 real workers, values over sockets. The holder has 4 GB, and is
killed or frozen when it has sent a fifth of that. Fetches and reports are counted afterwards by
replaying each peer's own event log. Reports are `Unreachable`, `Dropped`, `Returned` other than
for a retraction, and requests to relay from the holder. Every answer was right.

| | Killed, 4,000 keys | Killed, 40,000 | Frozen, 4,000 | Frozen, 40,000 |
|---|---|---|---|---|
| Peers with a fetch open at the fault | 288 | 300 | 287 | 300 |
| Values in those fetches | 3,430 | 35,779 | 3,510 | 35,779 |
| Most reports from one peer (at most 3) | 1 | 1 | 2 | 2 |
| `Unreachable` reports in all | 286 | 300 | 300 | 300 |
| Requests to relay from the holder | 0 | 0 | 300 | 300 |
| Longest stall, ms (at most 100) | 85 | 96 | 68 | 98 |
| Longest step when replayed, ms | 17 | 35 | 18 | 20 |
| Fault to detection, s | 0.40 | 0.51 | 16.1 | 16.2 |
| Detection to first recomputation, s (at most 1) | 0.018 | 0.058 | 0.035 | 0.034 |
| Fault to the answer, s | 19 | 23 | 23 | 36 |

Ten times the keys cost no more reports. A frozen holder costs each peer one more message than a
killed one: its direct fetch times out, it tries the relay once, and it hands its readers back.

What did not go as hoped:

- **With 4,000 keys, a dozen peers had no fetch open** at the instant of the fault. The table
  gives the true count, and the benchmark marks it as a miss.
- **At equal priority the scheduler starves.** The first runs left all 600 processes at one
  priority. With 4,000 keys the longest stall was 424 ms, and with 40,000 a status query went
  unanswered for 4 s. The peers now run at the lowest priority, to stand in for a scheduler with
  a machine of its own, and the replayed step time shows how much of a stall is the core's.
- **Living peers get relayed from when they are starved.** With 40,000 keys, 274 (killed) and 254
  (frozen) fetches from other, living peers turned to the relay. They are not about the death and
  not in the table. There were none with 4,000 keys, where readers have a tenth as many holders.

## Late replies

`python -m benchmarks late-replies`: a real scheduler, and 800 production worker cores on real
connections with imaginary executors. Of their links, 58 deliver 1 to 10 s late. While a million
tasks run, 32 workers are killed, and a second client submits graphs and cancels them midway.

| | |
|---|---|
| Messages a second in the seconds of the deaths, median | 50,301 |
| ... in the busiest second | 57,901 |
| Retractions, and tasks handed back | 2,924 and 4,186 |
| Tasks recomputed | 8,053 |
| Stale reports dropped: `Finished`, `Copied`, and in part | 116,338, 8 and 20 |
| Workers lost other than those killed | 0 |
| The answer | right |
| Longest stall, ms | **199** |

The rate only just reaches 50,000. Three earlier runs, on a busier machine or with a sampling
mistake since mended, gave medians of 14,000 to 39,000, and the right answer each time.

The stall is a miss, and not only the machine's: timing each turn showed single steps of 60 to
100 ms of processor time. In the run that was broken down, 54 to 67 ms of each was `dispatch`,
serving 360 to 740 workers a few tasks each. Its budget counts tasks, and not the fixed cost of
serving a worker. Charging 16 tasks for each `Assign` was tried, once and on a later commit: the
stall fell to 121 ms, but the rate fell to 43,580 and retractions rose to 70,477, probably because
workers left unserved look idle. That was not kept.

This shows that the answer survives. That no single stale message changes any state is for the
simulator to show, since it can compare the state before and after each one. What a dead worker
says late never reaches the core here, because its stream ends with it.

In the first version every imaginary task was instant. One run then made 598 retractions and
stole nothing, so now one task in 499 takes a second.

## What the tests on real processes found

`tests/faults/` failed on these, each since mended:

- A worker whose port refuses the scheduler was declared dead the moment its link dropped, since a
  refusal was taken for proof. Now it must also have
  [closed an idle connection](scheduler-process.md#noticing-a-death).
- A task whose executor was killed on a draining worker was blamed, and failed at the third
  preemption. It is now handed back.
- A whole frame lost from a control stream ended the worker's incarnation, and a frame cut short
  held the link until the lease ran out, because the pings that trickled into the gap passed for
  progress. Both now cost only the connection.
- A drained worker could join again as new in the moment before it exited.
- An undecodable persisted value was named by an internal key, not by its task's.

libfaketime 0.9.10 makes Python 3.11's `time.sleep` fail when the monotonic clock is left alone, so
the test of clock jumps preloads a few lines of C instead.
