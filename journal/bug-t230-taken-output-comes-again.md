# T230: an output that was taken away is delivered twice

**Found by** an independent tester.

**How it showed.** The script took each output away as it appeared. After a loss, the first came a second time. The tester's task removed each input, and that form now raises. One that makes a new mark for each output still delivers twice.

**Cause.** A finished file that is missing may be one that the run itself removed, since that news is not awaited, or a shared scratch file. So it counts as taken only if the run went on to change an old file. Awaiting each removal would double the cost of a temporary file.

**In 2cd11efb.** Right, by reading: closed files stayed, and the rerun skipped them.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
