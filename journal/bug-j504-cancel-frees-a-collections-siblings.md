# J504: cancel frees a collections siblings

**Found by:** An independent tester.

**How it showed.** I freed one persisted collection with `client.cancel(x)`, and `y`, which was persisted in the same call and which I still had, is gone too (`GraphLost`). No fault.

**Cause.** `waiting.handles_in` gives the whole job for any chunk, and `Client.cancel` cancels that.

**Open.**

**Script.** `tests/bugs/found_in_0_4/core/cancelling_one_collection_frees_its_siblings.py`, run by hand.
