# H29: persisting part of a persisted frame reads, and waits for, all of it

**Found by:** An independent tester.

**How it showed.** One partition of 6,000 took 1.2 s instead of 0.14 s. With an unrelated partition still running, it waited for that.

**Cause.** The fix of V4 digests every partition of the source at each such `persist` (`graph/dask/serial_names.py`).

**Fix.** Open, and no fix has been tried. The digests could be kept, or taken only when divisions are chosen. Undoing it would bring back other rows than a serial run's.

**Test.** `tests/bugs/client/persisting_a_part_reads_the_whole_frame.py`, expected to fail.

**Cost.** None that we know of.
