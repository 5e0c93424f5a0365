# T222: an old file is put back, and the rerun skips it

**Found by** an independent tester.

**How it showed.** A task rewrote three old files, noted each in a log or on a server, and was killed before the last. The first two had their old contents afterwards, and nothing was raised. Appended lines went and removed files returned in the same way. So they did when the mark was `stamp.touch()` or `chmod`.

**Cause,** by reading. Only `_unmake` and `_unmove` make debts, so a rerun that hears from outside owes nothing for `_unwrite` or `_unremove`. A date or a mode that the lost run set also outlasts undoing.

**In 2cd11efb.** Right in all six cases.

**Fixed.** It raises. Each old file that is put back is a debt, which only the rerun's own change pays. A file whose mode or date the lost run changed counts as news from outside.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
