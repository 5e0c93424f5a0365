# V47: a bag's `groupby` gives one key several groups

**Found by:** An independent tester.

**How it showed.** The keys were objects of a script's class, and part of the bag was persisted. Three keys gave five groups.

**Cause.** A key's partition comes from Dask's token of it, which is a digest of its pickle, and that holds the whole class. A class that has come in a value pickles otherwise than one from a recipe. The token of a sentinel is its address, which has the same fault.

**Fix.** While a key's token is taken, a class or function that travels by value stands for its name alone, and all sentinels are alike (`graph/rewrites/key_tokens.py`). A first form pickled with no memo, and an independent tester showed that it took exponential time on keys that share parts. Now only text has none. Unequal keys that so meet are still grouped apart. Other keys keep Dask's token, and so the serial order of their groups. `tokenize` itself is left alone, since a task may count on it to tell two versions of a class apart. So a `hash=` of your own should not use it for such keys.

**Test.** `tests/bugs/client/groupby_splits_a_scripts_keys.py` and `tests/rewrites/test_key_tokens.py`.

**Cost.** A key that Dask pickles is pickled once more, unless it is the script's.
