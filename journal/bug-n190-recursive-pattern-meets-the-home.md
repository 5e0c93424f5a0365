# N190: a recursive pattern meets the mark in `.tidegraph/`

**Found by** an independent tester.

**How it showed.** After `to_csv('/out/days/*.csv')` on a volume at `/out`, `read_csv('/out/**')` raised `EmptyDataError`.

**Cause.** fsspec's patterns match hidden names, and a home holds an empty file, `outermost` or `nested`. The changelog warns of listing or copying the top, but not of patterns.

**In 2cd11efb.** It read all eight rows.

**Fix.** The marks are folders, so an idle home holds no file. While another job writes below that top, a pattern still meets its fence.

**Test.** `test_all_that_was_written_below_a_top_can_be_read_back`, in `tests/bugs/test_lasting_folder.py`.
