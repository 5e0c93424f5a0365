# H6: a user whose task needed a free GPU was never given a slot

**Found by:** An independent tester.

**How it showed.** Another user's long, plain tasks filled the GPU worker.

**Cause.** Graphs that waited only for resources were left out of preemption.

**Fix.** They count if some worker could run their task, and a run is ended only where that helps: on such a worker, and holding either its last slot or the resource.

**Test.** Its scripts are listed under `H6` in `tests/bugs/cases.toml`.

**Cost.** None that we know of.
