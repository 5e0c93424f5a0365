# H5: a step that needed a particular worker starved

**Found by:** An independent tester.

**How it showed.** On a busy cluster, the one worker that could run it was not in its graph's crew, and never came to it.

**Cause.** Such tasks counted as the part of every member, and of nobody else.

**Fix.** They are the part of exactly those workers that could run them.

**Test.** Its scripts are listed under `H5` in `tests/bugs/cases.toml`.

**Cost.** None that we know of.
