# T190: a folder that is made again, under sshfs (open)

**Found by:** An independent tester, by reading.

**Cause.** A fence used to go with its folder. It now [lies elsewhere](one-lasting-folder.md), and a run knows its folder by inode, birth time and handle. A mount that makes those up from the path gives the successor the same.

**What is fixed.** A client on such a mount, with workers on an ordinary one: they note what they first saw.

**Not built.** A run could check that the graph's first file is still there. That would refuse a graph whose tasks move each file away once it is written, so it would have to be kept to such mounts, which nothing tells for sure.

**Test.** The last in `tests/bugs/test_hidden_folders.py`, which imitates such a mount. sshfs itself was not tried.
