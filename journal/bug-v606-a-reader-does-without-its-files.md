# V606: a reader is made again without its files

**Found by** an independent tester.

**How it showed.** A task removed staged files, their reader's value was lost, and the job returned 0 for 3.

**Cause.** The reader's other value passed for a random one.

**Fix.** Once a graph has had a writer, and a run asks to remove an old file or to overwrite a recent one, any value that comes out otherwise fails that graph.

**Cost.** Such a graph's unseeded values no longer survive a death.

**Test.** `test_a_reader_whose_files_have_been_cleared_away_may_not_do_without` in `tests/faults/test_repeating.py`.
