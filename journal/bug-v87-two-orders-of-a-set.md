# V87: a list from a set and a database built from it differ in order

**Found by:** An independent tester, in the fix for V69.

**How it showed.** A module made `list({...})` of some names and filled an SQLite table from it. In tasks, an index into the list found another name in the table.

**Cause.** [The list is given the script's order](modules-as-the-script-has-them.md), but the database cannot be sent, and keeps the executor's.

**Fix.** The source shows which statements may pass a set's order to a global. Just after each, the executor's import takes the value that the script's import left, if that has the same items (`executor/module_orders.py`). Whatever is built next follows it. A set from which another global was made also keeps the script's order, since a task may pair the two. Other sets stay plain, since YAML refuses the subclass.

Giving executors the script's hash seed would cure this at the root, but a random seed has 24 bytes and `PYTHONHASHSEED` sets only four. Keeping the executor's order would disagree with indices that the script sends.

**Test.** `test_what_is_built_from_a_set_has_one_order`.

**Cost.** Such a module is compiled again in each executor. Its sets may be of a subclass, as arguments are.
