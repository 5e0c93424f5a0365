# H11: a holder whose spill disk hung kept its readers waiting

**Found by:** An independent tester.

**How it showed.** A worker went on answering the scheduler while reads of its spill folder hung. Values that take milliseconds to make kept their readers waiting for over 500 s.

**Cause.** The holder never noticed. Each reader waited out every patience several times for each value, and a value that was made again could be spilled to the same disk. The holder's own loads and spills had no deadline at all.

**Fix.** The store watches its threads (`runtime/worker/stalls.py`). After 10 s in one read it spills no more, and tells the scheduler which values are being waited for. Those that can be replaced are written off at once. The others are kept, in case the disk answers, until three leases and at least 45 s have passed. A write that hangs for 30 s counts as failed. The threads no longer keep the process from exiting.

**Test.** `tests/worker/test_stalls.py`, `test_only_what_can_be_replaced_is_written_off_for_a_stall` and `tests/bugs/liveness/hung_spill_disk_holds_up_readers.py`, whose persisted values now arrive after 47 s. The simulator has no disk that hangs.

**Cost.** A value that has one copy and cannot be made again is lost if it is wanted after its disk has hung for 45 s. A worker that froze whole would have lost it after 15 s. `Dropped` has a new field.
