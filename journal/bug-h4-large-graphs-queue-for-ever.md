# H4: large graphs queued for ever on an idle cluster

**Found by:** An independent tester.

**How it showed.** They waited for the room of a detached job that nobody was collecting, of a task that needed an absent GPU, or of an upload that never came.

**Cause.** Any graph with outputs left was expected to end.

**Fix.** Only one that can advance is: it has runs, or is still arriving within a lease, or waits for neither its client nor an absent resource. The queue is looked at every tick.

**Test.** Its scripts are listed under `H4` in `tests/bugs/cases.toml`.

**Cost.** More graphs may be admitted past the budget.
