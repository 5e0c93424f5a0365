# N639: a round of saving that fails deletes part of the last whole one

**Found by:** N46's script, which failed once in CI. A replay of its scheduler's log showed the cause.

**How it showed.** Both workers of a loop of `persist(wait=False)` were killed 80 ms apart, while a round was being saved. The loop was replayed from its first step, despite `--checkpoint-dir`. Its answer was right.

**Cause.** The chunks of such a loop move at different speeds, so one step can be part of several rounds. When a save failed, its step was marked as superseded, and all its packs went. Some of those belonged to the last whole round.

**Fix.** A failed save only keeps its own round from replacing anything. A step loses its packs then only if no earlier round has a part in it.

**Test.** `test_a_round_of_saving_that_deaths_cut_short_leaves_the_last_one_whole`, in `tests/sim/test_insurance.py`.

**Cost.** A failed round's packs in such a step stay until a later round is whole.
