# F4: `recreate_error_locally` is refused behind two rechunks

**Found by** the [closing check](closing-check.md), in 3 calls of 13.

**Cause.** Every split of the first exchange was made again for each split of the second, and each making counted towards a limit of 2,000 tasks.

**Fix.** Such splits are kept in a temporary file, of up to 8 GiB and half the free room. The limit now counts only values that are held together, or splits that must be made twice.

**Cost.** That file, while the call lasts. A large exchange now takes as long as its serial run, where it was refused.

**Test.** `test_a_task_is_recreated_though_the_rechunk_that_it_read_is_lost`.
