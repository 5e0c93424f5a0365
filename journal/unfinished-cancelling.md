# Unfinished: cancelling

[The design](cancelling-does-not-interrupt.md) is built, with its manual, changelog and [changed checks](changed-checks.md#cancelling). No independent tester has tried it.

## Left to do

- Measure what leave costs: one round trip to the worker for each run that acts, which also ends its batch, and one for each batch of a graph of Dask's writers.
- The simulator has no futures, and the model checker no leave. Cancelling single calls is tested only on real processes.
- The source is no shorter: about as many lines were added as deleted.
