# J1: a finished job was destroyed with its source

**Found by:** An independent tester.

**How it showed.** A detached job that was done failed with `GraphLost` when a persisted graph that it had read failed later.

**Cause.** Removing a graph failed every importer, whether or not it still needed anything.

**Fix.** A source that fails takes only the graphs that claim one of its outputs, and of a batch of futures only those calls. The others fail if a later loss makes them need it. The simulator excused any `SOURCE_LOST` once the source had gone, and now requires that the import was still to be read, or that something was lost.

**Test.** In `tests/sim/test_keeping.py`: `test_a_source_that_fails_takes_no_finished_importer_with_it`, `test_an_importer_fails_once_it_needs_a_source_that_has_failed`. The script is in `tests/bugs/`.

**Cost.** A failed source's columns stay in the scheduler's memory while its importers live.
