# N26: every `submit` pickles every class again

**Found by:** An independent tester.

**How it showed.** Once a class that named a large global had been used, each call that read a future took 0.85 s to submit.

**Cause.** The fix of V14 checked every class that had ever been sent.

**Fix.** Each future knows the classes that were sent for it and for its inputs, and a call checks only those of its own inputs. Classes that a plain `compute` sends are not watched.

**Test.** `test_a_call_checks_only_the_classes_that_its_inputs_may_hold`.

**Cost.** A call whose inputs do have such a class still pickles it. A collection that reads kept data still checks every class that was sent with a `persist` or a future.
