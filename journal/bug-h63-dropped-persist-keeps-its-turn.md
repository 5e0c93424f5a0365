# H63: a write given to `persist(wait=False)` and then dropped never ended

**Found by:** An independent tester.

**How it showed.** The chunks were never written, and every later write to that target, by any client, waited until that client closed.

**Cause.** Dropping the last handle retired the graph, so the scheduler stopped it and said nothing. The thread that ends a write's turn waited for ever.

**Fix.** A graph that writes is not retired until it has ended (`client/writing.py`).

**Test.** `tests/bugs/writers/dropped_persist_keeps_its_turn.py`.

**Cost.** Dropping such a collection does not stop its write, and its outputs are kept until that ends.

**The first script varied under load.** It failed once in CI, with no output kept, and 6 times in 16 with all 16 on four cores: "another client's write hangs".
Its 30 seconds began before that client's interpreter started, so they also timed its imports. Four such clients were all still importing at 28 seconds, and wrote after 37 to 49 seconds.
The script that replaces it has the same limits, but that client connects and writes another store first. It passed 12 of 12 under the same load.
It also holds the write until the result is dropped, and checks what was read and stored.
