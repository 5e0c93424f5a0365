# CI in fifteen minutes

**The problem.** CI had grown from 14 to 25 minutes on 32 cores, and sometimes failed on unchanged code. 1,376 of its 8,254 tests had no recorded cost.
[The queue](test-queue.md) is the starting point. No test was dropped or skipped, and chaos has its old command and bounds. [What changed in a check](changed-checks.md#ci-in-fifteen-minutes) is listed.

**All figures here are from a crowded machine,** where a test took about 1.7 times its recorded processor seconds. Shares and ratios are better evidence than totals.

## Where the time went

One run on Python 3.13 was sampled from `/proc` every second, until 1,087 of its 1,413 jobs had started. They had used 39,700 processor seconds.

| Process | Started | Seconds | Of which starting |
|---|---|---|---|
| Fork servers and executors | 15,300 | 9,760 | 0.4 s a server. Dask, xarray, Zarr and s3fs take 4 s to import |
| pytest | 1,225 | 7,590 | 1.2 s a job, and 3 s more with xarray |
| Workers of scripts and of `Rig` | 3,370 | 3,970 | 0.75 s each |
| Local clusters' schedulers and workers | 2,220 | 3,880 | 1,400 s are one test of 128 workers and Dask's suites |
| Schedulers of scripts and of `Rig` | 1,840 | 3,200 | 1.0 s each |
| Scripts themselves | 900 | 2,080 | |
| `tidegraph status`, mostly while waiting for a worker | 1,800 | 620 | Nearly all |
| Compilers of kernels; S3 servers; the runner and its keepers | | 430; 125; 280 | |

Missing bytecode was a wrong guess: no library's module was compiled on import. Compilers and S3 servers were too small to be worth sharing.

## What was done

| Change | Its own gain | How that is known |
|---|---|---|
| One soak of 30 million transitions, whose first 20 million must reach everything | 1,380 s, and eight cores that were set aside for 210 s | The record |
| Schedulers and workers are forked (`tests/bugs/kit/forks.py`) | A scheduler starts for 0.1 s, and a worker for 0.15. 22 fault tests took 117 s from 145. 13 scripts took 89 from 92: only 16 of their 37 processes could be forked, and each parent imports once | Both ways side by side, once |
| Batches of up to 200 s, and a job of its own only for a test of 40 s | About 700 jobs for 1,413, at 1.2 to 4 s each | Counted |
| A batch books its mean memory. Nothing starts while a quarter of the memory is all that is free | Each batch of scripts had booked 2.6 GB for half a core, so memory ran out on paper at about 18 busy cores | Arithmetic |
| Jobs start while the cores are seen to be under 93% busy, over the last second. The record is a looser limit, and a guess is 0.7 cores and 600 MB | A stale record no longer holds the machine at 85% of a guess | Not measured by itself |
| One queue in place of two rounds. Quiet jobs start as the others end, and the fuzzer is one of them: it wrote 4 MB in 31 processor seconds | 1,250 s move to cores that idled beside chaos | The record |
| Eight processes collect the tests | 24 s from 51, with four on four cores | Once. The lists were equal |

**The target is missed: it takes 23 minutes.** The estimate from the old record was 15. But that record had 23,400 processor seconds, and a whole run on an otherwise idle machine used 38,900. It has some 470 more tests than before, a second Python (1,300 s), and the scripts alone take 11,300 s. The cores were nine tenths busy throughout, so no ordering can help: 15 minutes needs a third less work.

| Run | Machine | Minutes | Failures |
|---|---|---|---|
| fa6f65e7 | Shared with other work | 26 | 23. Most were faults of the changes in it, each since mended. [J110](bug-j110-local-worker-defeats-waiting-leases.md) was a race in the core, and [chaos](keeping-slots.md) missed its bound. J47 and J121 were not explained: each allows a few seconds for a save or a copy, and no event log was kept. Failed scripts now keep theirs |
| e308bdbd | Shared, with a load of 320 | Stopped after 6 | 8, all of scripts that wait for a fixed time or judge by the clock, and none traced. Other work was on the cores that were set aside. `nice` does not help, since the kernel shares time between sessions first |
| 05d357ce | Idle after its first three minutes | 23 | [Chaos](keeping-slots.md), by its bound |
| 27dcc83d | Idle | 27 | Chaos passed. One failure: `test_causes.py::test_a_lost_worker`. Slow starts made overhead the largest cause, and a verdict named only two, so it left out recomputation, which was about as large as compute. It now names every large one |

Every whole run now writes its costs outside the checkout, and prints the command that copies them in.
A failed script's test prints the ends of its cluster's logs as well as its output, and the summary repeats the first ten failures.

### What a fork keeps

Each command has its own parent, with only that command's imports. The fork runs the real entry point, with the caller's arguments, variables, folder, files and network namespace.
Everything else that a process inherits is hashed into the name of the parent's socket: other variables, limits, ids, masks, cores and namespaces. A caller that differs finds no parent, and starts a new Python.
So do a scheduler that comes back, since a quick one would shorten the outage, the scripts about isolation, and the tests of the command line.

The price: forked workers share a hash seed and their parent's pages, as a local cluster's do, and are not their caller's children. `NO_FORKS=1` rules that out as a cause.

The first version gained 4% on scripts. It imported the scheduler's package, which loads the scheduler only when one is run.

## What was not done

| Option | Gain | Why not |
|---|---|---|
| conda-forge's Python, which is built with profile-guided optimisation | 14% on the simulator, and 7% on imports | It is built for an old C library, and has no `os.RWF_NOWAIT` or `os.pidfd_open`. Reads took their other path, J29's script could not plant its fault, and three tests of confinement failed |
| A warm cluster for scripts without faults | About 600 s once starts are forked, by arithmetic | From its second client on, a worker preloads libraries and compiles ahead. So a script would test another path, which would depend on its neighbours. Each also lays out its own folders and limits |
| Forking pytest, or the scripts, from a parent with xarray | About 4% | What a client has imported, and in which order, decides which hooks are set and what workers preload |
| Forking `tidegraph status` | Under 600 s | Loops would only poll faster |
| Dask's suites beside chaos | 820 s moved | They take longer than chaos |
| No collector during imports, or `malloc` with huge pages | None: 4.2 and 4.4 s, against 4.1 | |

## Verdicts that varied

| Test | Cause | Now |
|---|---|---|
| `test_bundles_hold_the_pieces_of_their_parts` | Hypothesis's 200 ms an example, and its check for slow draws | Both are off |
| `test_a_worker_that_takes_no_copies_holds_up_no_job` | The test removed a spill folder in which its new worker was making a file, so the folder stayed | The set-up tries until it has gone |
| The longer soak | A limit of 900 s, of which it has taken 820 | It has none, as the soak stage had none |
| H12, H41, both of H47, `test_shares_and_caps_hold…`, two of `dashboard/test_causes.py`, and the fuzzing analyst's bystander | They ran while other work kept 250 to 360 processes waiting for 32 cores. All but the last judge by the clock, and its tasks were probably repeated for a silent worker | Unchanged. CI needs an idle machine |
| `test_a_sealed_folder_may_have_thousands_of_others_in_it` | Its worker's lease expired, on the same crowded machine | **Not explained** |

## Two checks restored

**The witness** now excuses only a run that leads to what a cancelled reader imports. That alone did not catch T170 when it was planted again: an older excuse, meant for jobs that expire, covered any graph that was being removed.
It no longer covers dropped data. The core passed the 1,146 runs, among seeds 0 to 4,199 and their restarts, that persist a graph with effects: 13.5 million transitions. No other run can meet either excuse.

**T151** has an expected failure for `close` again. As first written it passed, since `close` now outlasts a lease of 15 s, and the worker then ends the task without its clean-up. With a lease of 90 s the file is deleted.
