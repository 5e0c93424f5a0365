# Unfinished: cancelling

[The design](cancelling-does-not-interrupt.md) is built, with its manual, changelog and [changed checks](changed-checks.md#cancelling). No independent tester has tried it.

## Tests

RESULTS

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
