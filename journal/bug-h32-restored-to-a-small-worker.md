# H32: a checkpoint was restored to a worker too small for it

**Found by:** An independent tester.

**How it showed.** A saved value of 350 MB was read onto workers of 200 MB, and got them killed again and again, while a large one idled.

**Cause.** The choice of a worker for restoring ignored sizes.

**Fix.** It goes only where it fits. If no such worker comes within two leases, its task is run again, and fails as any does that needs more memory.

**Test.** `tests/sim/test_insurance.py`, and `tests/bugs/core/checkpoint_is_restored_to_a_worker_too_small.py`.

**Cost.** None that we know of.
