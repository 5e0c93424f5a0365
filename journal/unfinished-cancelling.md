# Unfinished: cancelling

[The design](cancelling-does-not-interrupt.md) is built, with its manual, changelog and [changed checks](changed-checks.md#cancelling). No independent tester has tried it.

## Tests

| State | Tests |
|---|---|
| Passed with the image merged, before its last fixes | A soak of 1.2 million transitions. `tests/sim/test_finishing.py`, `test_driver.py`, `test_changes.py`, `test_lost_scheduler.py`, `test_side_effects.py`, `test_ending_futures.py` and `tests/docs`. The cancelling cases of the tests of turns, two writers, left files, restarts, retries, the client and the CLI. 22 of the 30 converted cases in `test_remote_half_files.py`. The scripts of J12, N130, T99, T101, T104, T149 and T156. On Python 3.13, 34 of the new tests |
| Passed before the image was merged | The rest of `test_stopping.py` and `test_unfinished_runs.py`, `test_giving_up.py`, `test_futures.py` and `tests/scenarios`. The scripts of H63, H86, H97, H98, T120, T121, T123, T125, T126, T130, T131, T135, T136, T147, T148, T151, T154, T157, T158 and T173 |
| Stopped for lack of time, with no failure so far | `test_seeded_cluster.py` (88 passed), `test_worker_process.py` and `test_doubts.py` |
| Ran out of time on a busy machine | The second half of `test_change_logs.py`'s histories, and seed -29972 of `test_old_seeds.py`, which then passed alone |
| Not run | All else: most of `tests/{bugs,faults,client,sim,worker,dashboard,cli}`, chaos, the outside checker, the model checker, the hunts for mutants, the fuzzer, Dask's suites and the benchmarks' tests |

**Expect tests to hang** where a task makes a mark, blocks, and is then cancelled or outlives its client. They print "Waiting for ... which may be writing". Put the mark inside `unrecorded()`, or cancel by force.
A test that closes a client in an outage, with unknown code unfinished, now gets `StillRunning`: see `close_for_good` in `tests/faults/rig.py`.

## Left to do

- Record the mutants' seeds again (`make core-mutants ARGS=--record`), since both cores and the modelled executor have changed. Three planted bugs are new.
- Chaos and the outside checker accept `StillRunning` from any cancellation. They should demand a fault that explains it.
- Measure what leave costs: one round trip to the worker for each run that acts, which also ends its batch, and one for each batch of a graph of Dask's writers.
- The simulator has no futures, and the model checker no leave. Cancelling single calls is tested only on real processes.
- The source is no shorter: about as many lines were added as deleted.

## Limits

- A finishing run does not count against its user's share or cap.
- Dropped data that a job still reads goes on whole. It is stopped when its last reader ends.
- A closed graph that has failed, and is kept for its readers, is only halted. Cancelling waits for its runs, but `force` does not kill them.
- A child that `multiprocessing` has forked names the run as it exits, but keeps its status of 0.
- Closing a `LocalCluster` waits only for its own process's clients.
- A killed scheduler of 0.3.0 whose log has a cancellation will not replay, so its upgrade is refused until that release has been stopped cleanly.
