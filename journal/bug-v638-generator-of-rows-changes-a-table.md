# V638: `map` over a generator gives each row the first value of a module's table

**Found by** an independent tester.

**How it showed.** A generator set `OPTS["level"]` and yielded a lambda that read it. All rows had the first value. 0.4.0 was right.

**Cause.** The image is taken before the rows are drawn, and since the fix for V401 each row referred to its table.

**Fix.** While rows are drawn from an iterator, a table is referred to only if the image is still current. Otherwise it is copied, as before.

**Cost.** A look for changes for each such row.

**Test.** `test_each_row_of_a_generator_has_such_a_table_as_it_then_is`.
