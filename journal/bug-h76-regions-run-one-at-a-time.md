# H76: regions run one at a time

**Found by** an independent tester. Disjoint regions took 13 s for 2.7 if their tasks were given the folder that the store is in.

**Cause.** T105's fix took any text that names a target or its folder for a read.

**Fix.** The folder counts only if it is itself part of the store.

**Cost.** Regions that do read their own array, or name its store, still wait for each other.

**Test.** `tests/bugs/writers/regions_that_name_their_folder_take_turns.py`.
