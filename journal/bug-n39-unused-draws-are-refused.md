# N39: `LassoCV` with a `RandomState` is refused through joblib

**Found by:** An independent tester.

**How it showed.** Each fold draws a seed from the one generator, and cyclic descent never uses it. The fit raised, where it had given the serial answer. Also refused are a generator that the client seeds again between calls, which looks just like one that was left alone, and `LatentDirichletAllocation`, whose batches do draw alike.

**Cause.** The fix of V22 refuses the second call to draw from one state.

**Fix.** Open. The other parts of the report are mended by [V28](bug-v28-draws-through-the-bits.md): a draw between `get_state` and `set_state`, and draws that went unseen. Nothing outside a task can tell whether a draw was used, and with `selection="random"` the same call gives another answer than a serial run. Undoing V22's fix would make that silent. Running joblib's batches in turn, each with the state that the last left, would be right, and was not built.

**Test.** `tests/bugs/client/watched_generators_refuse_lassocv_and_miss_qmc.py` and `tests/bugs/client/reseeded_generator_and_lda_are_refused.py`, expected to fail.

**Cost.** None that we know of.
