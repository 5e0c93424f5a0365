# J102: an upgrade made as documented loses irreplaceable data

**Found by:** An independent tester.

**How it showed.** An operator upgraded from af1c33f2 as the changelog says, stopping the scheduler first. A dataset that could not be made again was lost, and a failed job with an `at_most_once` result could no longer be retried, though there was a `--checkpoint-dir`. With the workers drained first, both were kept.

**Cause.** Old workers cannot join a scheduler of a new protocol, and save nothing without one. Neither the changelog nor `operating.md` says to drain them first, or that this needs a `--checkpoint-dir`.

**Fix.** At first only the upgrade step was changed, to drain the workers first, with a `--checkpoint-dir`. In that order the tester kept 46 datasets of 46.

Now a draining worker whose link is down, or whose lease is not being renewed, writes packs by itself, for the graphs whose preambles say that they are kept, and leaves a note of each. A scheduler reads the notes before its first step, before the first after a stall, and on each tick while a worker is silent. So it knows of a pack before it gives up the writer. It takes only values whose assignments are current or missing, and nothing from a worker whose mark shows the state to be an old copy.

Having a stopping scheduler order the saves was weighed. That would not cover one that is killed or frozen, and would make every restart write all kept data.

**Cost.** A field in `Preamble`, and a stimulus. Both holders write a value. A drain may last 3 s longer. If the storage hangs, the scheduler waits a third of a lease for it, once. Workers of af1c33f2 have none of this, so that upgrade step stays.

**Test.** `tests/bugs/operating/upgrade_as_documented_loses_a_dataset.py` and `workers_drain_while_the_scheduler_is_away.py`.
