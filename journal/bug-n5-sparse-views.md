# N5: thin views take their whole array's memory

**Found by:** An independent tester.

**How it showed.** `diff` on a tile of 4 MB, or 70 columns in one value, needed over 1 GB.

**Cause.** Views that overlap are laid over one memory, and each huge page of it was touched. Over 64 views were taken to overlap without asking.

**Fix.** Sparse memory is mapped without huge pages. Many thin views are compared element by element.

**Test.** `test_many_columns_are_joined_only_if_they_meet` and `test_sparse_views_take_only_the_pages_that_they_touch`.

**Cost.** Views that do overlap still take a small page for each run of elements.
