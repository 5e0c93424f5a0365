# T230: an output that was taken away is delivered twice

**Found by** an independent tester.

**How it showed.** The script took each output away as it appeared. After a loss, the first came a second time.

**Cause.** Undoing took a missing file for one that was never made, and put back its input or removed its mark.

**Fixed.** The task raises if a finished file has gone, and its rerun makes it again and leaves it. A scratch file, or one whose removal was not yet reported, is removed by the rerun too, so costs no error. A first rule asked whether the run had gone on to change an old file, and missed new marks.

**In 2cd11efb.** Right, by reading: closed files stayed, and the rerun skipped them.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
