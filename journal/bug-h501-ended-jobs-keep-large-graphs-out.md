# H501: ended jobs keep large graphs out

**Found by:** An independent tester.

**How it showed.** Once yesterday's finished detached jobs fill the scheduler's budget, my graph stays "queued" beside idle slots for as long as anybody runs even one task. No fault; the script scales `--memory-budget` down.

**Cause.** `lifecycle._room_will_come` counts any advancing graph as room to come, and a shelved job keeps its footprint.

**Open.**

**Script.** `tests/bugs/found_in_0_4/core/ended_jobs_keep_large_graphs_out.py`, run by hand.
