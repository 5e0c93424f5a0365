# N222: a run that cannot be veiled raises

**Found by** the fix of [V191](bug-v191-some-undoing-is-public.md).

**How it showed.** A task added to an old file that had a second name, and was lost. It raised `SharedFile`.

**Cause.** A copy would part the file from its other name, which is not known. Very large files and folders would take too long.

**In 2cd11efb.** It ran again, by reading, and added its line twice unless it looked first.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
