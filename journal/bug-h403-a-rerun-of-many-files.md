# H403: a rerun of many files is ten times slower

**Found by** an independent tester.

**How it showed.** 30,000 files took 23 s, and were not done again 106 s after a death.

**Cause.** For each draft the recorder read the executor's maps twice, and followed its thread call by call.

**Fix.** Maps are read only for a file that is opened to read and write, and only the first 256 drafts are followed. For 4,000 files the rerun went from 24.1 s to 13.5 s, against a first run of 3.3 s. That is one run each, on a busy machine.

**Cost.** A later draft takes its place at the next change or look, and not as it is closed.

**Test.** Its script, by hand.
