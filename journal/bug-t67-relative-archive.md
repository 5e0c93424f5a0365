# T67: an archive that was opened by a relative name was read from another folder

**Found by:** An independent tester.

**How it showed.** A loop entered each year's folder and opened its `data.zip`. Computed afterwards, every year had the last one's numbers.

**Cause.** The fix of [T54](bug-t54-replaced-archives-and-references.md) compared the open file with its absolute path, but what was sent was the name as it had been given.

**Fix.** Such an archive is sent by its absolute path. One that was opened through another file system is not: an independent tester showed that `dir://` then put that path below its folder again (`archive_under_a_dir_file_system.py`).

**Test.** `tests/bugs/writers/relative_archive_after_chdir.py`.

**Cost.** None that we know of.
