# J27: one reader with no memory got both healthy copies written off

**Found by:** An independent tester.

**How it showed.** A worker under `ulimit -v` could not take in a future of 200 MB. Its holders were blamed in turn, and the future was lost. A value that could be remade was remade for ever.

**Cause.** Every failed fetch counted against the holder.

**Fix.** A worker that cannot allocate a value names itself. For causes that it cannot see, one reader's word never condemns a second holder of the same irreplaceable value. The task fails, naming the worker, once every worker that suits it has failed so.

A worker that can neither take nor serve a large value, and alone can make it, still has it made again every minute or so for as long as that lasts. Nothing is lost, and nothing is promised while a fault goes on.

**Test.** `tests/bugs/liveness/one_sick_reader_destroys_healthy_copies.py`.

**Cost.** The protocol has one more ending.
