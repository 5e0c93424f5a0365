# T190: a folder that is made again, under sshfs

**Found by:** An independent tester, by reading.

**Cause.** A fence used to go with its folder. It now [lies elsewhere](one-lasting-folder.md), and a run knows its folder by inode, birth time and handle. A mount that makes those up from the path gives the successor the same.

**Fix.** Such a folder has also lost the graph's first file, which [each write now looks for](bug-t210-emptied-folder-is-filled-in-part.md). If one of the graph's own tasks makes it again on such a mount, the graph goes on as a serial run does.

**Test.** The last in `tests/bugs/test_hidden_folders.py`, which imitates such a mount. sshfs itself was not tried.
