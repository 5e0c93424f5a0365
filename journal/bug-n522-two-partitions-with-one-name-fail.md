# N522: two partitions with one name fail

**Found by:** An independent tester.

**How it showed.** `to_csv` fails on about half of its runs if two partitions get one new name, and blames mounts or an emptied folder. A serial run returns.

**Cause.** Both tasks use one draft, and take no turns.

**Fix.** Several writes of one path are staged and committed together, as they already were if the file existed.

**Cost.** Such a file is committed at most once.

**Test.** `tests/bugs/found_in_0_4/clients/two_partitions_with_one_name_fail_at_random.py`.
