# V422: steps see where partitions end, unnoticed

**Found by** an independent tester.

**How it showed.** After a sort in doubt, a left merge with `astype(str)` counted 1,685 rows for 1,781. Text from `compute(wait=False)`, or in an argument, moved a sort's partitions with no doubt. A bag's cut by size was not guarded at all.

**Cause.** pandas takes a dtype, and the format of times, from a whole partition, and `blind_steps` took such steps for row by row. Computed text was marked only at the top of a job's result, and sought only in `from_pandas`.

**Fix.** Three parts:

- `inferred_types` computes a step that could widen a dtype or print times, and allows it only if every row asks for the same. To refuse them all would refuse `dt.year` and every left merge. To follow mixed columns through later steps would need a second table of rules, and would still have to refuse arithmetic, since an integer may be over 2**53.
- Text is marked in futures' results and within lists and dicts, and is sought in every operand.
- `bag_ends` measures a bag that is in the script there, and gives bounds to one whose lists may be copies. If the bounds allow two cuts, the steps that see the ends raise.

Seeking in operands put `categorize` in doubt, rightly: in 13 of 30 frames the categories' token was not the serial one, since pickling joins Arrow's chunks. They are now computed with the chunks kept, as for a persisted frame, and are in doubt only if sealed. Text in an index is not in doubt, since Dask copies it to digest it. Nor are the keys of a `groupby` or `value_counts` with one output, which had the serial token in 180 trials, but for a few with a null key. Those differ in the spare bits of their bitmap, and stay in doubt. `unique` and `drop_duplicates` differed in 4 and 14 of 30.

**Cost.** For a frame in doubt, one more pass for each step that could widen. `categorize` digests the text that it slices.

**Test.** `OF_TYPES` in `tests/client/test_blind_steps.py`, and the last five tests of `tests/client/test_unknown_ends.py`.
