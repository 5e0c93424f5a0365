# C10: a long chain of elementwise steps overflows the compiler

**Found by:** An independent tester.

**How it showed.** About 246 operations in a row raised `RecursionError`.

**Cause.** The steps of a fused task were read by recursion.

**Fix.** They are read with a stack of their own, inputs first.

**Test.** `test_any_number_of_elementwise_steps_may_be_fused`. The fuzzer has chains of 300.
