# N50: a small loop writes unrelated data to storage

**Found by:** An independent tester.

**How it showed.** A loop of 16 kB steps made its client's array of 96 MB be saved too. With 64 MB of storage, that failed in every round.

**Cause.** Since the fix of N11, a round takes all of a client's loops, whatever their size.

**Fix.** A round takes only graphs that are linked to its loop by what they read, and loops that are not linked have rounds of their own. Persisted data that storage has refused is left out for two minutes.

**Test.** `tests/bugs/liveness/small_loop_rewrites_other_data_to_full_storage.py`.

**Cost.** None that we know of.
