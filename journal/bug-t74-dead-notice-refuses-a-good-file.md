# T74: a dead writer's notice refuses a good file (partly open)

**Found by:** An independent tester.

**How it showed.** A client and its children were killed inside a lazy netCDF save. A good copy that was then moved to the path was refused as half written. So was `mode="a"` after the path had been removed. Nothing is lost, and the error names the way out.

**Cause.** The fix of [T70](bug-t70-power-cut-at-a-lazy-save.md) posts a notice for every lazy save, and a file passes for its writer's work by its time of writing alone.

**Fix.** The save's folder notes when it began. It makes a new file, so one that is older than that is not its work. Two minutes are allowed for clocks. We did not go by `st_ctime`: a `chmod` or a backup's hard link would then let a half-written file be read.

**By its birth.** A save writes only a file that it makes, or the one that it found. So where the file system keeps birth times, any other that was made over 2 s before the save's folder is read, after a save in place too.

**Still open.** A file that was made between then and 10 s after the writer was last seen cannot be told from its own. Without birth times, nor can one from the two minutes before, or any after a save in place. An empty path is refused while the previous file is set aside, since the writer may have left it so.
Noting the writer's inode was weighed, and not built. It cannot be known before the library makes the file, and a wrong guess would have a half-written one read.

**Test.** `tests/bugs/writers/dead_notice_refuses_a_good_file.py`, and `test_a_file_from_before_a_dead_machines_save_is_read` in `tests/client/test_changed_targets.py`, whose last case is expected to fail.

**Cost.** An empty file in the staging folder of each lazy save.
