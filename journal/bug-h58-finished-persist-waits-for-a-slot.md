# H58: a small `persist` that has finished waits for a slot

**Found by:** An independent tester.

**How it showed.** A `persist` of one 2 s task returned only after unrelated calls of 20 s had ended. Its function named a chunked global.

**Cause.** The fix of [N59](bug-n59-kept-function-names-a-persisted-collection.md) waited for a second graph, which fetches the chunks and needs a slot.

**Fix.** `persist` only starts that graph. A later submission waits for it only if a global that kept data names has been bound to those chunks, and then once, for up to 10 s. Without them the global goes with its handles.

**Test.** `tests/bugs/client/finished_persist_waits_for_a_slot.py`.

**Cost.** That wait. If every slot is busy for longer, a kept function that computes the global raises until the chunks have come.
