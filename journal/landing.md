# Two refusals by CI, and a history that was lost

The work after 577b56e failed CI twice, each time in one stage, and each time after passing by hand.

## A planted bug crashed the hunt

`hunt_drivers.py` ended in a traceback at `spill-checksum-of-first-piece`. The first guesses were a patch that no longer applied,
and then a race under load. Both were wrong. What differed was one environment variable.

That bug makes a comparison of 8 MB of values fail. Where `CI` is set, pytest explains a failed comparison in full, with `difflib`, and
this one outlasts the hunt's limit of 60 s. `pytest-timeout` then raises from a signal's handler. If the signal lands on an instruction
that has no line number, pytest's own report crashes on it. There is then no `FAILED` line, and the hunt raised.

| That bug's test, 48 processes at a time | Runs | Failed its assertion | Timed out, and **counted as caught** | Crashed pytest |
|---|--:|--:|--:|--:|
| By hand | 300 | 300 | 0 | 0 |
| With `CI=true` | 48 | 0 | 32 | 16 |

The crash hid a worse fault. A timeout looked like any other failure, so a bug could count as caught though no check had seen it.
The simulator's hunt did the same on purpose, with a seed that used 120 s of processor time.

| Option | Verdict |
|---|---|
| Compare digests in that one test | Mends one case. Any test of large values can do the same |
| Unset `CI` in the hunt | Some tests are skipped without it, and `-v` in the options would bring the diff back |
| **`--assert=plain`** | Chosen. The hunt reads only the verdict, so no explanation is made |
| Tell a timeout by its message | An event loop or a simulator can catch the exception, and fail with another |
| **A timeout ends the process** | Chosen, for tests and for seeds. Nothing inside can swallow it |

All three hunts now have a third outcome beside caught and not caught: `NOT PLANTED`, `TIMED OUT` or `CRASHED`, by the bug's name, which fails the stage.
No bug of the 195 had depended on the hunts' limits. One, `cancelled-fetch-keeps-connection`, makes something never happen, and is caught when
its test's own wait of 30 s fails. That is the test's assertion, and it still counts. `make test` already tried every patch, and now also looks for the tests that a bug names.

## A test that failed only on the oldest Dask

`test_an_empty_array_whose_graph_lacks_a_chunk_is_left_to_dask` passed in `make test`, which uses the pinned Dask. It failed in `.ci/dask-versions`,
which also runs it on 2025.4. [The test was wrong there](changed-checks.md#an-empty-array-on-the-oldest-dask).

Both refusals have one lesson: only the whole of `.ci/run`, in a fresh clone and with `CI=true`, says what CI will say.

## What reading the guarantees found

A tester who had written none of it read the claims about restarts against the code. There was no path to a wrong answer, but there were
three ways to lose, loudly, what had been confirmed or could not be replaced. Each was reproduced on real processes before it was mended.

| What happened | The rule that was wrong | Now |
|---|---|---|
| `persist(x, wait=False)`, then a detached job that reads it, then exit. If `x` was still queued or uploading, the job failed. No fault was needed | Confirmation looked at one graph, though a job needs every graph that it reads | The scheduler answers for the whole lineage, and the client asks again while any of it is arriving |
| After the state's disk had been full, a detached job that read older persisted data was confirmed, and failed at the next restart | The same | It is refused |
| A restart while `--checkpoint-dir` was unreachable made every worker discard its values, just when the checkpoints were away too | A worker treated a change of that folder as a reason to begin again | It is one more path that may change: executors are replaced, and values stay |

The client could have waited for its own uploads instead. But a source may be another client's, or a batch of futures that is still being pickled, and only the scheduler sees them all.
The client also used to stop waiting once the job had its answer. A job can end before its sources have arrived, so it no longer does.

A second tester found a hole in each fix, and each now has a test. A job that had its answer and then lost a source was confirmed, because a failed graph
has no lineage to object to. And beginning again had also ended the running tasks, which can see a new folder for checkpoints, so those are now killed.
A running task can still see a *state or log* folder that a restart has moved, until it ends.

### A detached job's results

A finished detached job's large results had no copy, so one death failed it if they were random, or if their files had changed since.
The wrong rule was that only `at_most_once` values cannot be made again. A result that has been announced cannot either, since it must then come out the same.
So each is pinned when it is made, and the job is announced once every pinned value has a confirmed backup. `tests/faults/test_detached_results.py` failed five times in five before.

| Option | Why not |
|---|---|
| Results go to the scheduler's state | They can be as large as a client's memory, and would pass through the one process that everything waits for |
| Copy after announcing | The job would be confirmed before it was safe |
| Always wait for the copy | A cluster of one worker, or of full ones, would never finish. The job waits only while another worker is accepting, and gets its copies when one comes |

The first version never waited, because entry 0 of `responsive` is true and stood in for a missing backup. The tests on real processes passed all the same,
as a copy on one machine is quicker than a kill. So the simulator now checks the rule at each announcement, and both halves are planted bugs.

A tester found that *accepting* was not enough. A small worker whose spill disk is full pauses, drops the copies that it was fetching, and so has room and accepts again.
The job never ended. It now stops waiting for a value after ten copies of it have failed, though they are still tried. See `test_a_worker_that_takes_no_copies_holds_up_no_job`.

## The history

The refused commits were not kept, and only their final files were. Those came in as one commit, the first after 577b56e.
So **the 135 or so later commits that this journal and `benchmarks/results/` name cannot be checked out**, and nor can the designs that lost and were
"kept in history", such as pushing in an exchange and assigning across workers. Their descriptions and figures stand, but cannot be taken again.
`benchmarks/results/commits.csv` still dates those that were measured. 577b56e and everything before it are whole.
