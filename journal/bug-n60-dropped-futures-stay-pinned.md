# N60: dropped futures kept their user over a cap

**Found by:** An independent tester.

**How it showed.** A user kept one future of a batch that was made from dropped ones. All 40 MB stayed, and under a cap of 10 MB each new call failed.

**Cause.** The batch was pinned as a loop's checkpoint, which was given up only once every future of it had gone.

**Fix.** Under a cap or on a full worker, it is given up once any has gone (`policy/generations.py`).

**Test.** `tests/bugs/core/dropped_futures_stay_pinned.py`.

**Cost.** None that we know of.
