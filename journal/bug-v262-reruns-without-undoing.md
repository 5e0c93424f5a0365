# V262 and V263: a run that was not undone is repeated with no error

**Found by** an independent tester, in the closing check. V262 showed 9 times in 100 s of kills when tasks shared a plain log, and V263 8 times in 120 s with a filling disk.

**V262.** A run that could not be undone had removed an input while its archive was still open. The rerun made the archive without it.
[T223's fix](bug-t223-rerun-overwrites-the-only-archive.md) counted only what was removed after some file had been finished, which was a guess at what is an input. Now everything old counts, unless the rerun makes it again. A first fix left out folders, links and empty files, and the tester showed that those are inputs too (V264). That also refuses a run that had only cleared out stale outputs and cannot be undone.

**V263.** If a full disk refused the first step of an undoing, the run counted as one that cannot be undone. Its rerun then appended a line twice. Now a refusal at any step fails the task and names its files.

**In 2cd11efb.** The tester saw V262's loss there too.

**Tests.** `test_nor_may_one_that_was_still_open_as_they_were_removed`, and `test_on_a_full_disk_a_run_is_undone_or_its_files_are_named` with `only_appends`.
