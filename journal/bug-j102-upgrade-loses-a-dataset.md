# J102: an upgrade made as documented loses irreplaceable data

**Found by:** An independent tester.

**How it showed.** An operator upgraded from af1c33f2 as the changelog says, stopping the scheduler first. A dataset that could not be made again was lost, and a failed job with an `at_most_once` result could no longer be retried, though there was a `--checkpoint-dir`. With the workers drained first, both were kept.

**Cause.** Old workers cannot join a scheduler of a new protocol, and save nothing without one. Neither the changelog nor `operating.md` says to drain them first, or that this needs a `--checkpoint-dir`.

**Fix.** In part: the upgrade step now says to drain the workers first, with a `--checkpoint-dir`. In that order the tester kept 46 datasets of 46.

**Still open.** A worker that drains with no scheduler saves nothing, since only the scheduler knows what is irreplaceable, and must record the pack. Nothing has been tried.

**Test.** `tests/bugs/operating/upgrade_as_documented_loses_a_dataset.py`.
