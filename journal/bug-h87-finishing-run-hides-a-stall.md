# H87: a run that is left to finish hides a stalled worker

**Found by:** The simulator, on seed 3375.

**How it showed.** A task went back to a worker whose only slot had such a run, once a second, while others idled.

**Cause.** That run is in no load. So each new assignment counted as the worker's progress, and moving the task never seemed worth its bytes.

**Fix.** It no longer counts so while such a run lasts.

**Test.** That seed, in CI's soak.
