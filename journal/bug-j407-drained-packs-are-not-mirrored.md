# J407 and J532: what a drain saved was not in the mirror

**Found by:** An independent tester.

**How it showed.** A state that caught up from its mirror lost the datasets that drained workers had saved on its disk (J407). While the mirror stood in for a full disk, a drain saved nothing (J532).

**Cause.** Results and packs are the same kind of file, but only `Shelves` knew of the mirror, and the mirror knew only the name `results-*`.

**Fix.** `state/kept_files.py` writes, reads, mends and removes both. The mirror, the catch-up and the roll call ask `files.is_kept`. A pack is confirmed once the mirror has it too, unless that is failing. The default mirror gets it in the background, since it is on the storage that did not take it.

**Test.** `tests/faults/test_backups.py`, with the state lost and with the packs damaged. J532 has its script.

**Cost.** With a mirror, a drain to the state's disk writes each pack twice. That was not timed.
