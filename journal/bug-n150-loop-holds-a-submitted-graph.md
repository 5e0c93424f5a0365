# N150: the client's loop holds a submitted graph

**Found by** CI, where `test_a_large_job_lets_go_of_its_keys_and_still_names_them` failed once: the graph was still held as `submit` returned.

**Cause.** A submission notes what to undo in a context variable, and one of those steps refers to the graph. Whatever is posted to the loop has a copy of that context until it has run. This was found by reading: the failure itself was not repeated.

**Fix.** A guarded call empties its list as it ends.

**Cost.** None.

**Test.** `tests/graph/test_guarded_calls.py`.
