# N730 and V732: a cut is taken for another task's twin

An independent tester found both in [cones](cones.md), before they were released. Two of its first thirteen programs failed with "an input that is not numbered below its reader". A third passed the scheduler, and gave an inner value as an output's chunk.

**Cause.** Tasks with the same inputs are found by the sum of a random number for each input. A cut must have the same readers too, so its readers' numbers were added, and they were the same numbers. A cut with input A and reader B then had the mark of any task that read A and B.
We had written that a collision could not get past the scheduler, which was false.

**Fix.** Readers have numbers of their own. And no cones are made unless they are in order, and each output is its task's one result. That check costs one pass over the edges.

**Test.** `test_the_rules_keep_any_graph_in_order_and_its_outputs_apart` applies the rules to random graphs. The fuzzer's 300 programs had missed it.
