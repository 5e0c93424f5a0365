# J120: a second copy is offered only to the worker that refuses it

**Found by:** An independent tester, when `tests/outside` would not excuse a lost dataset (seed 108).

**How it showed.** Of three workers, one had a full spill disk. It was asked ten times in 18 s for a dataset's copy, and the one with 3 GB free was never asked. The dataset was published after the third refusal, and one kill lost it.

**Cause.** After a refusal, `replication._any_able` picks by the tick's number, modulo the number of takers, and does not ask who refused or was full. A refusal takes a second, so tries are two ticks apart at the default lease, and with two takers the pick never changes. At a lease of 6 s, the same happens with three. `doubling._exposed` stops waiting after three refusals, though they are all one worker's.

**Fix.** Takers are tried in turn by the count of refusals, and not by the clock. One that was lately full comes last.

**Test.** `tests/bugs/liveness/copy_is_offered_only_to_the_worker_that_refuses.py`.
