# H63: a write given to `persist(wait=False)` and then dropped never ended

**Found by:** An independent tester.

**How it showed.** The chunks were never written, and every later write to that target, by any client, waited until that client closed.

**Cause.** Dropping the last handle retired the graph, so the scheduler stopped it and said nothing. The thread that ends a write's turn waited for ever.

**Fix.** A graph that writes is not retired until it has ended (`client/writing.py`).

**Test.** `tests/bugs/writers/dropped_persist_keeps_its_turn.py`.

**Cost.** Dropping such a collection does not stop its write, and its outputs are kept until that ends.
