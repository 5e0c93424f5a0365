# J96: values that reached no disk are reported done (open)

**Found by:** An independent tester.

**How it showed.** On a state disk of 80 MB, a `persist` of 100 MB of the client's data returned, and failed at a clean restart though its workers lived. A detached job whose results fitted on no disk was called done, and lost them at a drain.

**Cause.** A graph that does not fit runs unsaved, and a restart fails it even if it has finished. `_is_safe` accepts a shelf that has a problem.

**No fix has been tried.** A finished graph could be kept until a recipe is needed, but copying its values needs its preamble, which is unsaved too. The default mirror could take the overflow, but no step may wait for it. A job that is never called done could not be collected, which is the only way left to save its results.

**Test.** `tests/bugs/operating/unsaved_values_are_reported_done.py`, also with `--results`, is expected to fail.
