# J99: a drain relied on a damaged checkpoint

**Found by:** An independent tester.

**How it showed.** One bit of an old pack went bad. The workers drained without saving their sound copies, and a dataset was lost.

**Cause.** Only the pack's index was checked.

**Fix.** A draining worker reads the values back and checks each, and writes a new pack unless all are intact (`checkpoints/transfers.py`).

**Test.** `tests/bugs/operating/drain_trusts_a_damaged_checkpoint.py`.

**Cost.** A drain reads the old packs that it relies on, within its grace.
