# N103: a mended append is still refused

**Found by** an independent tester. An array that was opened by its own path raised for chunks that were rightly zero, after the record had been removed as advised.

**Cause.** Its copy of the record counted without the record, which lies outside that store.

**Fix.** The record is looked for through the file system. A store of obstore's has none, and still heeds its copy.

**Cost.** None.

**Test.** `test_a_copy_of_a_record_counts_only_while_the_record_stands`.
