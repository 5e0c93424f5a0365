# J528: with a long lease, a drain saves nothing while the scheduler is silent

**Found by:** An independent tester.

**How it showed.** With `--lease 300` and a frozen scheduler, workers used their whole grace and wrote nothing to `--checkpoint-dir`.

**Cause.** A worker saved unasked only once 30% of its lease had passed, which can be longer than any grace.

**Fix.** A draining worker is pinged every second, and saves unasked after 4.5 s without a renewal. It also does as it exits, if no scheduler has spoken since its drain began.

**Test.** `found_in_0_4/operator/long_lease_keeps_a_drain_from_saving.py`, by hand.
