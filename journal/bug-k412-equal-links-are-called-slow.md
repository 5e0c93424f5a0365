# K412: healthy workers are called slow in a rechunk

**Found by:** An independent tester. It is K14, which had been dropped unfixed.

**How it showed.** Behind equal links of 20 Mbit/s, the workers that held most splits were isolated, and their values were made again.

**Cause.** A link was compared with an assumed rate, which measurements could not take below 10 MB/s.

**Fix.** A link is slow only beside others. Either two machines have been seen to take in four times as much, or another machine takes a round of ballast without trickling. A first form counted what machines sent too, and failed the script: buffers made links of 2.5 MB/s seem to send up to 24. A second failed it by one low reading beside two high ones. So once such a trial has trickled, only another trial can condemn a link.

**Cost.** In a cluster that has carried little lately, the verdict waits for three readings after the trial begins. That is about 1 s, or 6 s on a thousand workers.

**Test.** `tests/sim/test_large_rechunks.py`, and `test_one_reading_condemns_nobody_though_it_is_as_long_as_on_a_thousand`.

**Open.** With random data, on a machine at twice its load, the script lost about 500 values in each of three runs. One was of the fix as above, and the others had packing on and off. One of those isolated nobody, so it lost them in some other way. It has not been run on a quiet machine since.
