# N604: parts with UUIDs fail a rerun

**Found by** an independent tester.

**How it showed.** `to_parquet` with `partition_cols` gave `SkippedFile`, whose advice then doubled its rows.

**Cause.** A drawn name never comes again.

**Fix.** The same bytes under another UUID, in the same place of the run, pay the debt. The advice no longer offers `keep_files` for such names.

**Cost.** None.

**Test.** `test_the_same_part_under_another_uuid_takes_its_place` in `tests/faults/test_repeating.py`.
