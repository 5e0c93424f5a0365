# J113: an owner's tiny call costs a dataset its second copies

**Found by:** An independent tester.

**How it showed.** A stranger's finished futures filled the cluster. A dataset's owner submitted `abs(-1)`. Ten seconds after its answer one worker was killed, and her irreplaceable dataset of 48 MB was lost. Without that call it was kept.

**Cause.** `keeping.may_lose_second_copies` protects a dataset only from a stranger's unfinished job, and `short_of_room` counts any graph that is not executing, however small. The copies are not made again while the stranger's values stay.

**Fix.** A dataset's second copies also stay unless its owner and readers hold at least half of all that is held, finished values included.

**Cost.** On a cluster that others have filled, their own job may fail for room.

**Test.** `tests/bugs/core/owners_tiny_call_costs_a_dataset_its_copies.py`.
