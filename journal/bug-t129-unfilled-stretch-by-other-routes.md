# T129: an unfinished append is read by other routes

**Found by** an independent tester. After [T114's fix](bug-t114-unfinished-append-is-read.md), an array that was opened by its own path still gave fill values. So did one that the reading graph also wrote.

**Cause.** Such an array has no name within its store. And the exemption for the append's own graph covered every writer of the array.

**Fix.** The name comes from its address, and only a graph that appends is exempt.

**Cost.** An array that is opened so heeds its copy of a record, even once the record has been deleted by hand.

**Test.** `test_an_unfilled_stretch_is_refused_however_its_array_is_opened_or_written`.
