# J26: second copies were given up for good

**Found by:** An independent tester.

**How it showed.** One worker's spill disk was full for a few seconds, or merely slow. Long after, with room everywhere, one death lost persisted data.

**Cause.** Copies that were given up came back only if the cluster's load halved, and those that had been refused ten times never did. A slow worker refuses its whole queue at each pause.

**Fix.** They are tried again after 5 s, and then less often while that fails, but at least once a minute. Refusals are forgotten whenever some copy of that graph arrives.

**Test.** `full_spill_disk_drops_second_copies_for_good.py` and `slow_spill_disk_never_gets_second_copies.py`, in `tests/bugs/liveness/`.

**Cost.** A cluster that stays full makes and drops those copies once a minute.
