# J48: a start before the storage was mounted wrote off what a drain had saved

**Found by:** An independent tester.

**How it showed.** All workers drained for maintenance. The scheduler came up before `--checkpoint-dir`, a worker joined, and a confirmed job and a future failed beside intact files.

**Cause.** A scheduler that could not use its storage went on as if it had none, so the packs counted as lost. Since J37 they can be last copies.

**Fix.** The core is told that storage was asked for and is away. It then gives up no value that may be irreplaceable (`safety/storage.py`).

**Test.** `tests/bugs/operating/storage_mounted_late_writes_off_a_drain.py`.

**Cost.** Such values wait for the next restart, even those that could have been made again. The saved state's settings have one more field.
