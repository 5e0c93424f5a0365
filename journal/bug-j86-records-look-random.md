# J86: persisted records were taken for random

**Found by:** An independent tester.

**How it showed.** Records such as `{"data": array, "source": record}`, from two pure functions, were lost for good after one death.

**Cause.** Inside a unit a reader was handed its input itself, whose strings were the reader's own constants. Elsewhere it had a decoded copy. A pickle records which strings are one object, and a fingerprint is of the pickle. Likewise a view kept its strides inside a unit, while a decoded one has narrower gaps.

**Fix.** Every reader gets its input rebuilt from the encoding. Fingerprints that af1c33f2 stored are recognised either way. See [the design](steady-fingerprints.md).

**Test.** `tests/bugs/core/persisted_records_are_taken_for_random.py`, `tests/worker/test_steady_fingerprints.py`, and the nested records of `tests/upgrade/test_earlier_datasets.py`.

**Cost.** An inner value that is a container, or only a part of an array, is now copied. A whole array still is not. That was not timed.
