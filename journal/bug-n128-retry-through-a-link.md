# N128: a retry through a symbolic link is refused

**Found by** an independent tester.

**How it showed.** A retried job or future read `latest`, a link to a store that its process was still writing. It raised `EarlyRead`, where a first submission waits.

**Cause.** [H77's fix](bug-h77-retry-waits-for-an-unrelated-write.md) searches a retry's pickles only for the names of targets and their folders.

**Fix.** Their texts of up to 255 bytes are also followed through links, as a first submission's are. A pattern in the target's folder was suspected too, but already waited.

**Cost.** While its process has unfinished writes, a retry looks at the disk for each text with a slash.

**Test.** `test_a_retry_waits_for_a_write_that_it_names_indirectly`.
