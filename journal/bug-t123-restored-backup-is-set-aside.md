# T123: a backup that a task put back was set aside, and then deleted

**Found** by an independent tester. A task renamed its table, wrote it anew, and renamed the backup back when that failed. Its retry found no table.

**Cause.** The record of a new file went by its path alone.

**Fix.** A rename onto the path ends its record. And a file that an exception closed is set aside only while it has the same inode, in case a program put the backup back.

**Test.** `tests/bugs/writers/restored_backup_is_set_aside.py`.
