# A full disk costs memory

A run on real machines filled a worker's disk and then the scheduler's, and the checker failed it.
Two graphs ended because their recipes could not be spooled, and seven logs had gaps. Both were as
designed, and documented. But a disk that is full for a minute is an ordinary fault, and there was
memory to spare. `tests/faults/test_full_disks.py` was written first, and failed as the run had.

## Spools

A block already stayed in memory until its write had succeeded. Now a refused block just stays
longer, and is tried again every half second. All spools share one bound, `--spool-memory`.

Something must still give at the bound:

* *Pause the uploading client.* If the disk never recovers, its graph hangs and nobody is told.
* *Fail the graph that holds most.* That frees most, but may be the graph that is nearly done.
* *Fail the graph that brings more* (**chosen**, and the only one built). Its bytes stop counting
  at once, so the others do not fail while it is being cleared away.

## Logs

Frames that the disk refuses wait in a queue. A write that was cut short is carried on from the same
byte, so a file still only grows, which shipping relies on. The queue is written out from the event
loop, 20 ms at a time. We did not use a thread: beside a busy loop it waits 5 ms for the GIL after
every write.

Looking for the other ways to a gap found two. A worker that *starts* on a full disk could not
create its log; its first segment now begins in memory. And a snapshot that did not fit closed the
segment, although steps need no snapshot while the one before is kept; now they carry on.

Past the buffer, what waits is dropped, and there is a gap as before. Keeping it would be no use if
it is the file that has gone bad, and would stop a new one from being tried.

While steps wait, they are acted on before they are written. A process that dies then loses them.

## Tests that changed

Two tests asserted the old behaviour: a graph fails alone, and a gap is reported once and bridged.
Each keeps its workload and its assertions, with a bound small enough to be passed. The second also
expects one more message, the warning that steps are waiting. A third, of a folder that cannot be
made at first, now also requires that no step is missing.
