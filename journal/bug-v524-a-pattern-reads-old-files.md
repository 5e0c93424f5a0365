# V524: a program reads last night's files while tonight's are written

**Found by** an independent tester.

**How it showed.** A task's `cat out/*.csv`, `grep -r` and `pyarrow.json` got old files with no error. The exact name was refused.

**Cause.** Only a command's whole words, and readers that were listed by name, were compared with unfinished writes' targets.

**Fix.** The recorder has those targets, and judges each file that anything opens. A pattern among a command's words is matched with the targets that are not there yet. Taking every word that names their folder for a read was rejected, since `cp x out/` is none.

**Cost.** While such a write is unfinished, compiled code's opens are stopped briefly. A program that lists the folder by itself still misses files that are not there yet.

**Test.** `test_so_is_a_program_that_finds_it_by_a_pattern` in `tests/client/test_early_reads.py`.
