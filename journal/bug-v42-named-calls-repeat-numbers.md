# V42: a loop of named or pure `delayed` calls repeats a generator's numbers

**Found by:** An independent tester.

**How it showed.** Three calls with `dask_key_name` or `pure=True`, each computed by itself with the script's one generator, all drew its first number. Plain calls were refused.

**Cause.** The fix of [N55](bug-n55-second-look-is-refused.md) knew a `delayed` call by the UUID at the end of its key.

**Fix.** Every task is watched across graphs unless Dask may rename it: one that is fused, or a collection's chunk, whose key is a tuple with a token. That covers plain graphs too. Tasks with one key are still taken for one that is computed again, as [K8](bug-k8-shared-generators.md) says.

**Test.** `test_a_loop_of_calls_is_watched_whatever_their_keys` and `tests/bugs/client/named_delayed_calls_repeat_numbers.py`.

**Cost.** The first draw of such a task waits for the scheduler's disk, for up to 64 generators in a graph. Setting a `Generator` back between such calls is now refused, as it is between plain ones ([N63](bug-n63-reseeded-generators-are-refused.md)).
