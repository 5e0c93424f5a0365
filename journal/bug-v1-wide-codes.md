# V1: a shuffle garbles a frame after renamed categories

**Found by:** An independent tester.

**How it showed.** After `cat.set_categories(..., rename=True)` across 127 categories, a shuffled column's sum of 481 became 1e297.

**Cause.** A piece held the codes as they were, and its reader took their width from the number of categories.

**Fix.** A frame whose codes have another width is pickled. Every piece of a frame is now read exactly to its end, and the rows of a reordering are counted, so any other mismatch raises.

**Test.** `test_codes_need_not_be_as_wide_as_their_categories_imply` and `test_a_piece_that_is_not_read_exactly_to_its_end_is_an_error`. The fuzzer has such columns.

**Cost.** Such frames travel as pickles.
