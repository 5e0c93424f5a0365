# H21: a lower cap did not slow a running graph

**Found by:** An independent tester.

**How it showed.** A user who was capped to one slot kept all four.

**Cause.** Whoever had a worker's slots full could always queue more there, even when over the cap.

**Fix.** Not while over it. What is queued is also taken back.

**Test.** `tests/bugs/operating/lower_cap_does_not_slow_a_running_graph.py`.

**Cost.** None that we know of.
