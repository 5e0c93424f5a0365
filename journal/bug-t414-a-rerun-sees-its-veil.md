# T414: a rerun sees through its veil

**Found by** an independent tester.

**How it showed.** `abspath` gave a hidden path, `disk_usage` raised, and `ls -a` showed extra dots.

**Cause.** `getcwd` and `statfs` were not rerouted, and a hidden name was turned into a dot.

**Fix.** Both are rerouted, and hidden names are cut out of a listing. One dot stays if a whole buffer of names is hidden, since an empty one would end the listing. Links under `/proc` still show a draft's place.

**Cost.** None outside reruns.

**Test.** `test_a_rerun_does_not_see_its_veil` in `tests/faults/test_repeating.py`.
