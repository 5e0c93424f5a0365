# J107: any call of its owner's lets a stranger take a dataset's second copies

**Found by:** An independent tester.

**How it showed.** A dataset's owner had one sleeping call. Another user's oversized job filled a worker, one worker was killed, and the dataset of 48 MB was lost. Without that call it was kept.

**Cause.** `keeping.may_lose_second_copies` asks only whether the owner or a reader has any work, not whether that work is what needs the room.

**Fix.** A dataset's second copies stay while any stranger's unfinished job holds real room, or while its owner's and readers' work is executing and holds next to nothing.

**Cost.** The owner's own job may then fail for room.

**Test.** `tests/bugs/core/owners_idle_call_costs_a_dataset_its_copies.py`.
