# V103: a stranger's read rewrites an owner's files

**Found by:** An independent tester.

**How it showed.** A dataset's tasks each saved a random model. Its holders were paused for over a lease, and a colleague read it meanwhile. He got `GraphLost`, which names no task. After the holders returned, the owner had the old weights and new files, and none of her calls had raised.

**Cause.** `repair._park_for_imports` calls `_note_heard` for any user's reader, and that lets `reinstating._undrop` take the old value back.

**Fix.** Only its owner's hearing of the failure lets such a value return.

**Cost.** The dataset fails for everybody until its owner has read it once. Its workers keep it meanwhile.

**Test.** `tests/bugs/core/strangers_read_rewrites_an_owners_files.py`.
