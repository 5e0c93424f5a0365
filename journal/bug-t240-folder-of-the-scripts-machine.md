# T240: a plain folder of the script's machine looks missing

**Found by:** Reading, while closing T91. It is no regression.

**Cause.** A graph names only its client's disks, NFS exports, and working and home folders. Nothing says that any other folder was meant to be shared, nor a disk where the worker has one of its own. Without tracing, only Python's looks are judged, unless the folder is served. [The rules for files out of reach](files-out-of-reach.md) say why.

**Fix.** None. Naming every top folder would catch most of it, but nearly every executor would then stop at each open.

**Test.** `test_nor_is_any_other_folder_of_it`, in `tests/faults/test_unreachable_files.py`, is expected to fail.
