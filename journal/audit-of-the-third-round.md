# The audit of the third round

By a tester who had written none of the system. The promises were listed from the design, the README, `docs/`, and the
issues on the rebuilt scheduler, on restarts and on futures. Then what clients sent and got back was recorded while workers and the
scheduler failed under load, and the record was judged by each. [The last audit](audit-of-the-second-round.md) did not cover restarts, futures or resources.

**No answer was wrong, and no graph hung. Seven faults were found and mended. Promise 4's second rule failed in most runs, and
[was left open](#promise-4-on-a-saturated-cluster).** [A later entry](crowds.md) takes it up.

## The promises

[The rules](../chaos/README.md#what-is-promised-and-how-it-is-judged) are chaos's, which gained `--script-clients`, `--heavy-clients`
and `--outages`. *By hand* is one staged case without load.

| Promise | Evidence | Verdict |
|---|---|---|
| 1. The serial answer, or an error that names the task | Every answer of every run | Kept |
| 2. A missing input is never a task's failure | Every error | Kept |
| 3. A stale message changes nothing | A twin core, carried through the restarts | Kept |
| 4. No slot idles 60 s after the last fault | The workers' logs | Kept |
| 4. A graph ends within 60 s plus its compute | Every graph | **Not shown**: see below |
| 5. Submissions are refused within 5 s | The slowest took 4.4 s. No refused graph wrote anything | Kept for graphs. Futures: finding 2 |
| A restart loses no graph, with unsynced steps lost too | 20, 8 and 31 kills in three runs | Kept for graphs. Futures: finding 1 |
| ... nor does a second crash in recovery, or deaths in the outage | `--outages` | Kept |
| ... nor SIGTERM, or a standby after a kill or a freeze | `--outages`. Three rival standbys, by hand | Kept with the default lease. Finding 5 |
| A scheduler that wakes after its successor changes nothing, and exits with an error | Frozen at any point, under load | Kept |
| An empty, foreign, old or damaged state fails graphs loudly, and gives no wrong answer | Six kinds of harm, one of them an old copy that only workers and clients can tell | Kept |
| `at_most_once` never runs twice; tokens only grow; nothing starts on an expired lease | Tasks record their own runs, across all of the above | Kept |
| A random value is never mixed with its recomputation | In graphs, exchanges, persisted and detached jobs, and futures | Kept |
| A confirmed detached job outlives its client and the scheduler | Collected by another client. A failed one, and expiry, by hand | Kept. Cancelling one: finding 4 |
| Persisted data and loops of persists survive | Read again after faults | Kept |
| A write that returns has written what a serial run would | CSV, Parquet, netCDF and Zarr are read back | Kept, in few cases |
| Every reader of a future gets one value; no fault touches a small one; a call fails or is cancelled alone; scattered data outlasts workers | `scripts.py` | Kept. Finding 7 |
| No more tasks run at once than a worker's resources allow | Each takes a lock on its worker's GPU | Finding 3 |
| Large graphs that take turns still end, and are right | 132 ticks with graphs queued, in seed 105 | Right. Too slow for promise 4 there |
| Splits that are spilled early or backed up are right | Exchanges of 302 MB. 65 copies of splits were ordered in seed 105 | Kept, in few cases |
| A damaged checkpoint is only lost data | `--storage`, with restarts | Kept |
| Retries and timeouts are counted across restarts; a worker may drain in an outage | By hand | Kept |
| `why`, `timeline`, `report`, `jobs` and `usage` work after a job has ended | By hand, after two restarts | Finding 6 |
| Tasks cannot reach credentials, logs, other processes or others' values | The hostile analyst, in every run | Kept |
| Logs replay; nothing is given up without cause or left behind | Every run that was not cut short | Kept |

These have tests or benchmarks of their own, and **were not in this record**: shares, caps and preemption; rolling upgrades; a full state
disk, and a state of another version; the 10 minutes' wait; that tasks cannot reach the state folder; two writers of one target; the other
writers; joblib; priorities; TLS, strangers, revocation and the HTTP port; the pages; and every target of speed or size. Failover on NFS has no test at all.

## The runs

All were on one machine of 32 cores, whose load from other work was between 15 and 560. Most got only one or two cores.
Each is a first attempt, but for the second row. *Ends* counts the scheduler's.

| Seed | Code | What | Seconds | Faults | Ends | Answers | Rules broken |
|---|---|---|---|---|---|---|---|
| 1 | c6d81b6 | The default `make chaos` | 2,053 | 505 | 20 | 7,226 | 4b, by 7 large graphs: 61 to 95 s |
| 1 | bb4e778 | The same, with six cores of its own, to see whether the load was the cause | 787 | 223 | 8 | 3,138 | 4b, by 3 graphs: up to 109 s, which cut it short |
| 102 | 3d0e4fa | Scripts, outages | 434 | 62 | 22 | 501 | Findings 1, 3 and 7. 4b, by 3 maps |
| 103 | 2319ce6 | Analyses, heavy graphs, outages, storage | 475 | 82 | 26 | 259 | 4b, by 4 graphs: up to 105 s, which cut it short |
| 104 | Just before bf56d78 | Scripts and analyses, with mostly power cuts | 671 | 47 | 31 | 956 | 4b, by 2 maps: 104 and 133 s |
| 105 | bf56d78 | Heavy graphs, many deaths | 556 | 157 | 5 | 22 | 4b, by 7 graphs: 67 to 88 s |
| 106 | 108a224 | Scripts, analyses, outages, storage, the multiplexer | 523 | 83 | 32 | 471 | 4b, by 4 maps: 61 to 95 s |
| 107 | 416d45e | Every kind of client, outages, storage; six cores of its own | 498 | 111 | 34 | 607 | 4b, by 6 jobs: up to 106 s, which cut it short |

**The repeat on the final code** came after the round's last fixes. The first is seed 102 as it was: its broken futures and shared GPUs are gone.

| Seed | Code | What | Seconds | Faults | Ends | Answers | Rules broken |
|---|---|---|---|---|---|---|---|
| 102 | 469a886 | Scripts, outages | 337 | 74 | 25 | 837 | 4b, by 3 maps in the loaded phase: 70 to 76 s |
| 108 | 469a886 | Large and heavy graphs, analyses, outages, storage | 388 | 94 | 30 | 458 | None. The worst recovery was 40.1 s |

Seed 101 was stopped for a mistake in the new clients, and seed 107 was begun again after a crash of the nemesis. Seven runs of two or three minutes, with seeds 7 and 8, served only to study promise 4. Three of those were cut short too, when the machine was busiest.

```sh
python -m chaos run --seconds 420 --faults 70 --restarts 16 --seed 103 --clients 1 --large-clients 0 --analysis-clients 3 --heavy-clients 3 --workers 8 --outages --storage
TIDEGRAPH_DIRECT_CONNECTIONS=3 python -m chaos run --seconds 420 --faults 60 --restarts 18 --seed 106 --clients 1 --large-clients 0 --script-clients 2 --analysis-clients 1 --workers 8 --outages --storage
python -m chaos run --seconds 300 --faults 50 --restarts 14 --seed 102 --clients 1 --large-clients 0 --script-clients 2 --workers 6 --outages
python -m chaos run --seconds 360 --faults 70 --restarts 20 --seed 108 --clients 1 --large-clients 1 --analysis-clients 2 --heavy-clients 1 --workers 10 --outages --storage
```

## Findings

Each has a test that failed before its fix.

1. **An outage of over 4 s failed chains of futures.** A call waits in the client for its inputs. If its turn came as the scheduler
   went, it was refused like a new submission. It now goes on waiting.
2. **A future could go unrefused for up to 8 s** by a frozen scheduler, since its 4 s began only when the batch before it had given up.
3. **A GPU was given to the next task while a cancelled one still ran,** with no fault at all. The scheduler frees resources when it cancels.
   The worker now holds back the tasks of graphs that need any, until such a run has stopped.
4. **Cancelling a detached job in an outage returned `True`,** and if the client then exited, the job ran on and wrote. It now raises.
5. **With a lease of 4 s, a standby's takeover of a frozen scheduler lost every graph and worker.** All were in a handshake of 10 s with the old one
   while the new one's lease ran out. An attempt now ends once the cluster file has another address. With a name that follows
   the scheduler the file does not change, so there the lease must stay above 10 s.
6. **`why` and `timeline` saw only the last scheduler's log.** They told half a story, drew no runs, and listed the job as its own namesake.
7. **`for future in as_completed(...): future.result()` waited for the disk for each large value.** 3,000 took 69 s. Arrivals are now sealed together,
   and a sealed value needs no confirming: each costs one request and no sync, where it had come to cost four and two.

## Promise 4 on a saturated cluster

The rule allows a graph 60 s and its own tasks' sleeps, spread over *all* slots. [The promise](../docs/guarantees.md#4-nothing-stays-stuck) also allows for
handing tasks to executors, starting those, and waiting for a turn. No whole default run had been made since graphs of 100,000 tasks joined it.

All seven graphs of the first row were in a loaded phase, among some 55 other graphs. Those that were traced in the logs were not stuck.
They advanced throughout, at 1,000 to 2,500 tasks a second, where a quiet cluster does a hundred times that. In the second row every worker had just been killed, and
the two graphs had barely begun 40 s later, while a dozen clients' executors started on 40 slots. Seed 105's and one of seed 102's were in silent phases; the latter is finding 7.

In seed 107 a graph of 1,740 quick tasks was billed 49 s, of which 44 s went on 61 runs of over 0.2 s. Those look like imports in new executors, on only 24 slots with 1 GB a worker.
Its share was under half a slot. Maps of 3,000 calls advanced likewise. Calls that are ready together become one graph, so a few can also wait behind another thread's whole map.

| Loaded phase of seed 8, on six cores, one run each | Large graphs, s | Slots in a batch | ... in tasks | Waiting for inputs | With nothing assigned |
|---|---|---|---|---|---|
| As it is | 29, 39, 48, 46 | 62% | 36% | 14% | 23% |
| With `--no-state` | 25, 32, 30, 44 | 68% | 44% | 14% | 17% |

Those are from `python -m chaos run --seconds 100 --faults 1 --restarts 0 --seed 8`, and `benchmarks/parts/slot_time.py` over its seconds 90 to 130.

So even with no wave, such a graph uses most of its 60 s, and a quarter of the slots' time goes in round trips to the scheduler, whose
syncs chaos makes slow. By the documented promise these graphs were probably in time, but the record cannot prove it. **The rule was left as it is,**
since any that they pass would be less strict, and the default `make chaos` failed on this machine.

**Wrong guesses.** That the machine's load was the whole cause: the second row failed too. And that fair shares were. A graph's clock is brought up
after every block, so one of empty tasks got 0.09 of a slot where its share was 0.35. But letting it use 100 ms first changed nothing measurable (33, 41, 40 and 41 s), and was dropped.

**What the scheduler's log shows.** Replayed every 3 s, such a graph has tens of thousands of ready tasks and gets 10 blocks a second, of 130 tasks each. So it waits
for turns, and not for its own depth. Most graphs sit at the floor of their user's queue, where each turn is one block whatever its length. Also, each new executor's first run takes
100 ms or more, and `profile.learn` applies a batch's first run last. The graph then seems slow, and its next blocks have one to four tasks.
Letting a turn last 100 ms or 1 s was worse (large graphs took 35 to 78 s, against 22 to 66), since those inflated estimates use the turn up.
74ae03c mends the estimates. Its large graphs took 46 to 55 s, in one run, which shows nothing. It was taken back because, together with a change to the plan's bonus,
it turned `test_an_older_cut_is_there_when_a_wave_takes_a_value_with_all_its_backups` from 2% rerun to 45%. That seed is near
[a known cliff](rebuilt-scheduler.md#waves-on-a-random-graph).

**[Since then](crowds.md)** the floor has been mended, so fair shares were a cause after all. So was the cap on runs, which made the blocks small
and left the slots with nothing assigned. The inflated estimates remain, but they are refunded, and were not what these graphs waited for.
