# J506: dataset is lost for a failed sibling

**Found by:** An independent tester.

**How it showed.** My dataset, which is not random, was lost with its workers and not made again, because another collection that I had persisted together with its input (`wait=False`) once raised.

**Cause.** The failed graph is suspended and runs nothing, and `suspending.fail_readers` fails whatever waits for one of its lost outputs, even one that does not rest on the failed task.

**Open.**

**Script.** `tests/bugs/found_in_0_4/core/dataset_is_lost_because_a_sibling_of_its_input_failed.py`, run by hand.
