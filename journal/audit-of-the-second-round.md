# The audit of the second round

By a tester who had written none of the system. The promises were listed from the design, the README and `docs/`.
Then what clients sent and got back was recorded while nodes failed under load, and the record was judged by each.
[The verdicts on changed tests](changed-checks.md#the-tests-that-the-last-two-testers-changed) are apart.

No run gave a wrong answer or hung. In three ways a graph could fail **with no fault at all**; those were found by
reading where two features meet, not by the random runs, and are mended.

## The promises, and how each was checked

`make chaos` already judged the five promises, tokens, leases, `at_most_once`, replay, leaks and the isolation of
analysts, by [these rules](../chaos/README.md#what-is-promised-and-how-it-is-judged). It gained `--analysis-clients` and `--storage`.

| Promise | Check |
|---|---|
| A rechunk, shuffle, join or groupby gives the serial answer | Compared with NumPy and pandas. Rows are sorted first |
| An exchange never mixes two runs of a split | Each input is a random draw, and a shuffle's keys are random too. Every row must arrive once, and every draw have one value |
| Compiling by layers changes no answer | 1,500 tasks or more, with a function that changes its input. In another, 400 random chunks each reach the answer by two ways |
| An inner value is consumed once, and never mixed | Chains of 320 kB random values that count their steps in place. One run passed on 4,729 |
| A write that returns has written what a serial run would | One CSV file (`"a"` and `"w"`), appended Parquet, netCDF, and Zarr with straddled chunks are read back |
| A file with one writer is old or new, never damaged | The netCDF file is read after each failed write too |
| A damaged checkpoint is only lost data, and packs go with their graph | Half of the packs are flipped, swapped, cut short or emptied, and half of the workers killed. The folder must end empty |
| An executor serves one client | The hostile and the careless analyst, beside all of this |
| Speculation repeats no write and no `at_most_once` task, and costs no worker | On in every run. Also 36 new cases of short outages, in `tests/faults` |
| A user gets a slot within 30 s; a preempted task restarts only once stopped, and still ends; a cap on slots holds | `test_sharing_under_faults.py`: four analysts, with kills, freezes and cuts. Tasks record their own runs |
| A lent slot idles nothing, and does not outlast fair shares | By hand, without faults, once each for a long, a brief and 3,000 borrowing tasks. All 6 slots stayed busy. The last had 5 of them until the other user's debt was paid, 21 s later, and then 3 |

## The runs

Each passed every rule at its first attempt. They had 7 to 9 workers, on a machine that was shared with heavy work.
*Analyses* are the answers of the new kinds. Those marked * kept their checkpoints on storage.

| Seed | Code | Seconds | Faults | Answers | ... across a fault | Analyses | Values restored, and not | Changed values | Worst recovery |
|---|---|---|---|---|---|---|---|---|---|
| 71103* | c85cce8 | 245 | 101 | 596 | 189 | 109 | 923, 235 | 105 | 21.7 s |
| 71229* | 857a9d5 | 332 | 78 | 923 | 455 | 213 | 3,365, 1,592 | 198 | 16.2 s |
| 71347 | bda3a05 | 320 | 61 | 1,320 | 724 | 115 | | 235 | 17.7 s |
| 82117* | 1c5e920 | 489 | 153 | 1,298 | 874 | 334 | 5,814, 1,297 | 515 | 22.6 s |
| 82231, with `TIDEGRAPH_DIRECT_CONNECTIONS=3` | 1c5e920 | 483 | 132 | 1,596 | 973 | 90 | | 495 | 30.8 s |
| 83119* | bc6d7ae | 260 | 74 | 708 | 333 | 86 | 10,282, 3,121 | 217 | 26.4 s |
| 83607* | 1ff9ba0 | 249 | 74 | 887 | 323 | 99 | 61,559, 34,924 | 119 | 45.4 s |

The last four came after the round's features had stopped, and the last one after every fix but e3d933d, which
changes only how an empty array is pickled. Its worst recovery is within
promise 4, but was for a rechunk with 1 s of compute, and is **only partly explained**: a worker was frozen for good, which held
two other graphs for 21 s, and the cluster was then under load. The last two had these options:

```sh
python -m chaos run --seconds 260 --faults 50 --seed 83119 --clients 2 --large-clients 1 --analysis-clients 7 --storage --workers 9
STORM_SEED=21 pytest tests/faults/test_sharing_under_faults.py
```

The test of sharing passed with each of 15 seeds: 0 to 4 on c85cce8, 11 to 15 on 1c5e920, 21 to 23 on bc6d7ae, and 31 and 32 on
1ff9ba0. Each had 4 to 8 preemptions. The longest that a small graph took was 22.4 s.

**Can the new work see?** With rollback taken out of the scheduler, 3 of 167 analyses showed two runs of one draw: two
of layers and one of chains. No exchange did, so their merges were made five times as long. Then 5 of 53 random exchanges
did: two rechunks mixed their draws, and three shuffles lost or doubled rows.

## Findings

1. **A preemption could fail a graph that has an `at_most_once` task.** The killed executor held an inner value. Remaking
   that remade a random ancestor, and the rollback reached the marked task. Mended in 61edcfb.
2. **It could fail a loop of persists** in the same way, by replaying a random step. Mended in bda3a05. Graphs that may not be
   written off now have no inner values either. So persisted work, and writes with a commit, lose that saving; the cost was not measured.
3. **Checkpoints could end a capped user's graph.** One that held 8 MB under a cap of 24 MB had 37 MB with its cuts, and
   was failed. Now the cuts go first, after 5 s (95498b8). They then build up again, so such a graph is insured only part of the time.
4. **Speculation or a preemption can repeat a finished write,** if it was made from a random value that is remade. The
   answer stays whole, and writes were only ever promised to run at least once, but the documents denied the first. They were corrected.
5. **Open: a write-off can cost more than it saves.** After a freeze of about 4 s, one reran 55 tasks of 144. And where readers are
   already fetching, it comes only after their 9 s of timeouts, against a target of 5 s.

Each of the first three has a test that failed before its fix.

## Not checked

- Runs were minutes long, on one machine. Each watched for idle slots for only about 10 s.
- No chaos run had a preemption or a cap, since its tasks are short. So neither met an exchange or a writer of files.
- No fault hit a commit, so the error that it should give was not seen here. `test_writers.py` and `test_file_writers.py` stage it.
- The order of a shuffle's rows, and floats' last bits, are left to the fuzzer. Other writers, full or hung storage, rolling
  upgrades and weights have only their own tests. A cap on memory was tried only without faults.
- The new options are off by default, so CI does not run them.
