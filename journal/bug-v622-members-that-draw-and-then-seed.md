# V622: members that draw and then seed have the same numbers

**Found by:** An independent tester, before any release had it.

**How it showed.** After the script's seed, four tasks each drew a number and then called a helper that seeds. All had the same number, with no error.

**Cause.** The fix for V418 looked at the generator only as a task ended, and took a seeded one for the task's own.

**Fix.** Each seeding in a task is seen as it happens, with the state that it replaces. A state that is put back makes the stream the script's again.

**Cost.** None.

**Test.** `test_a_draw_counts_beside_a_helper_that_seeds`.
