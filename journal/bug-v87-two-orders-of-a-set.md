# V87: a list from a set and a database built from it differ in order (open)

**Found by:** An independent tester, in the fix for V69.

**How it showed.** A module made `list({...})` of some names and filled an SQLite table from it. In tasks, an index into the list found another name in the table.

**Cause.** [The list is given the script's order](modules-as-the-script-has-them.md), but the database cannot be sent, and keeps the executor's.

**Fix.** Open. Keeping the executor's order would make the list disagree with indices that the script sends, as it did before, and would undo a script's `sort`.

**Test.** `tests/client/test_module_values.py`, expected to fail.

**Cost.** None.
