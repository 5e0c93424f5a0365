# V17: changing folder swaps an imported module

**Found by:** An independent tester.

**How it showed.** After `%cd`, tasks ran another folder's module of the same name.

**Cause.** Tasks searched the client's path as it now was.

**Fix.** The client names the home of each module that it has imported and that a search would now find elsewhere. Executors look there.

A second tester found that the old home was still named after a reload, since the answer was remembered while the number of modules stayed the same. Each module's file is now looked at for each submission.

**Test.** `test_an_imported_module_is_not_swapped_by_a_change_of_folder`.
