# N50: a small loop writes unrelated data to storage

**Found by:** An independent tester.

**How it showed.** A loop of 16 kB steps made its client's array of 96 MB be saved too. With 64 MB of storage, that failed in every round.

**Cause.** Since the fix of N11, a round takes all of a client's loops, whatever their size.

**Fix.** Open, and no fix has been tried. Nothing was lost. A round could take only graphs that are linked to the loop, and pause after a failure.

**Test.** `tests/bugs/liveness/small_loop_rewrites_other_data_to_full_storage.py`, expected to fail.

**Cost.** None that we know of.
