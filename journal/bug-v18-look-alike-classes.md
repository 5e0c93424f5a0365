# V18: a detached job's result has strangers for classes

**Found by:** An independent tester.

**How it showed.** Collected by a second run of the same script, enum members and dataclasses did not equal the script's own.

**Cause.** A class that travels by value has an id from the process that sent it.

**Fix.** A detached job's plan lists the ids of its script's classes. The collector takes each for its own class of that name, if it has one, as a pickle in a file would.

**Test.** `test_a_job_that_another_process_collects_has_that_ones_classes`.
