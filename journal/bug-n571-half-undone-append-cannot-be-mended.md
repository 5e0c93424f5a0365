# N571: an append whose undoing was cut short cannot be made again

**Found by** an independent tester, as a lead from reading.

**How it showed.** With the undoing stopped between its two steps, the next append of the same steps was refused, and the region in its advice lay outside the arrays.

**Cause.** The first step freed space by shortening each array to the end of a chunk. A record is matched only by arrays that have all of its length or none.

**Fix.** The first step deletes those chunks, and leaves the length. Each array is shortened once.

**Cost.** None.

**Test.** `test_an_append_whose_undoing_was_cut_short_can_be_made_again` in `tests/faults/test_ended_writes.py`.
