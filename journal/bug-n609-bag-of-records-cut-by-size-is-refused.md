# N609: a bag of records that is cut by size cannot be summed

**Found by** an independent tester of [V422's fix](bug-v422-steps-see-where-partitions-end.md).

**How it showed.** With no fault, a sum of integers raised after `persist` and `repartition(partition_size=...)`, for all four sizes that were tried.

**Cause.** Items that are containers were given a leeway of half their size, so nearly every cut was in doubt. And every `sum` was refused.

**Fix.** The leeway is that of the lists alone, at any depth. A dict's copy is taken to be as large as the dict, which holds unless keys were deleted or it was made with room to spare. A `sum` in doubt is refused only if it turns out to be no integer.

**Cost.** None.

**Test.** `test_a_bag_of_records_is_in_no_doubt_unless_it_is_near_a_cut` in `tests/client/test_unknown_ends.py`.
