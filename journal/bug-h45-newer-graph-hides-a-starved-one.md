# H45: a newer graph hid a starved one

**Found by:** An independent tester.

**How it showed.** A user with no slot made a plain call, and then one for a GPU that could not be freed. No slot was freed for the plain call.

**Cause.** A slot was sought only for each waiting user's newest graph.

**Fix.** Each of their graphs is tried, until one has been helped.

**Test.** `tests/bugs/core/newer_graph_hides_a_starved_one.py`.

**Cost.** None that we know of.
