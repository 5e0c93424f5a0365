# T170: cancelling a reader of dropped data stops its siblings

**Found by** an independent reviewer, by reading.

**How it showed.** Two writes were persisted together, and dropped. Cancelling a reader of one interrupted the other too.

**Cause.** [H86's fix](bug-h86-cancelled-chain-keeps-its-slots.md) cancels all of a dropped graph with its last reader.

**Fix.** That is so only if the reader took all its unfinished outputs. Otherwise just the runs behind those that it took are interrupted, and the others finish, as for any dropped data (`stopping.cancel_with_reader`).

**Cost.** One walk, in a single step of the scheduler, over the unfinished tasks behind such a reader. While a sibling finishes, so do the runs of dropped graphs further back. In its test, `cancel` takes its whole limit of 22 s while the sibling runs, probably because the worker answers for both runs together.

**Tests.** `test_cancelling_a_reader_of_dropped_data_stops_only_what_it_reads` and the one after it.
