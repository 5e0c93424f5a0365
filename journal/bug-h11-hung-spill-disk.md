# H11: a holder whose spill disk hangs keeps its readers waiting

**Found by:** An independent tester.

**How it showed.** A worker went on answering the scheduler while reads of its spill folder hung. Values that take milliseconds to make kept their readers waiting for over 500 s.

**Cause.** A reader waits out every patience three times before a copy is written off, and the value is then made again on the same holder. This was read from the code, and fits the trigger.

**Fix.** Not yet fixed, and no fix has been tried.

**Test.** `tests/bugs/liveness/hung_spill_disk_holds_up_readers.py`, expected to fail.
