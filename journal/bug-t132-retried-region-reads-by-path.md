# T132: a retried region reads another by its path

**Found by** an independent tester. Its task opened the store by name while the other region's retry was running, and stored fill values.

**Cause.** N100's fix let a retry pass writes of its own array unless it held a handle to read it. A read by path was found only if a write had been under way at its submission.

**Fix.** A graph that writes a region is always searched, and passes only if that found no read.

**Cost.** One walk of such a graph's objects.

**Test.** `test_a_retried_region_waits_for_another_that_it_reads_by_path`.
