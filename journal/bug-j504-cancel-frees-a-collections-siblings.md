# J504: cancel frees a collections siblings

**Found by:** An independent tester.

**How it showed.** I freed one persisted collection with `client.cancel(x)`, and `y`, which was persisted in the same call and which I still had, is gone too (`GraphLost`). No fault.

**Cause.** `waiting.handles_in` gives the whole job for any chunk, and `Client.cancel` cancels that.

**Fix.** A finished job is cancelled only once all of its outputs have been. The scheduler cannot free a part of one, so a cancelled collection keeps its memory until then.

**Test.** `test_cancelling_one_collection_spares_those_that_were_persisted_with_it`, and `tests/bugs/found_in_0_4/core/cancelling_one_collection_frees_its_siblings.py`, run by hand.
