# H411: a small input waits behind another user's bundle

**Found by:** An independent tester.

**How it showed.** On a slow link, a small job's input waited minutes for a rechunk's bundle between the same two workers.

**Cause.** A link had one transfer at a time, of any length.

**Fix.** Small inputs have a turn of their own beside a long transfer. They still share the wire with it: the script's slowest job took 6.7 s, or ten times as long as on an idle link.

**Test.** `test_small_inputs_pass_a_long_transfer_one_fetch_at_a_time`, in `tests/sim/test_crowded_links.py`.
