# T602: an update that keeps its date is made twice

**Found by** an independent tester.

**How it showed.** A task put the date back, or wrote through a map on tmpfs.

**Cause.** A file with its old size and date counted as unwritten.

**Fix.** Its time of change is compared too. On tmpfs, any file that was open to read and write counts as updated.

**Cost.** Such a task is refused after a death, even if it only read.

**Test.** `test_an_update_is_not_made_twice` in `tests/faults/test_repeating.py`.
