# H3: a graph waits for ever for the one worker that suits it

**Found by:** An independent tester.

**How it showed.** The only worker with a GPU filled its memory and its spill disk, while another was idle. The graph stood at 20 tasks of 60, with no error. Without the second worker it fails after 10 s.

**Cause.** `policy/limits.py` asks whether any worker is active, and not whether a suitable one is. This was read from the code, and fits the trigger.

**Fix.** Not yet fixed, and no fix has been tried.

**Test.** `tests/bugs/liveness/full_spill_disk_on_the_only_suitable_worker.py`, expected to fail.
