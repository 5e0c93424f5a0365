# V191: some changes are undone for everybody

**Found by** reasoning about the fix of V171.

**How it showed.** A lost task had made a link to a folder. The script found it missing while the rerun had yet to make it.

**Cause.** [The veil](undoing-behind-a-veil.md) leaves out what it cannot imitate. The kernel follows a link to a folder before the recorder is told the path. A copy would part a file from its second name, and large files and folders would take too long. An input that went while a file was unfinished may be in no file that stays, so it is put back for good.

**Fixed.** The recorder follows veiled links itself. A file that was written and moved is veiled by a copy, and such an input is veiled and set aside too. The rest is not undone, and raises: [N222](bug-n222-unveilable-run-raises.md).

**In 2cd11efb.** Right, by reading: closed files stayed, and the rerun skipped them.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
