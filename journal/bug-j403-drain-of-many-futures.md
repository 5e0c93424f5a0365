# J403: a drain saves a tenth of 3,000 kept futures

**Found by:** An independent tester.

**How it showed.** Each future was a graph. During the drain every step was a tick of over a second, clients were refused, and 200 to 300 were saved.

**Cause.** A tick looked at every graph with no budget. Each small pack took six turns of the event loop, two at a time for each worker. A thread pool copied its whole queue for each call.

**Fix.** Rounds go on over several steps, graphs at rest take turns, and small packs share their trips to the worker and the disk. See [where a drain puts each value](where-a-drain-puts-each-value.md).

**Test.** `test_many_kept_futures_are_saved_in_slices_and_then_left_alone` counts the visits. The tester's script is run by hand.
