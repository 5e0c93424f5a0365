# J137: `release` takes a callback's value

**Found by** an independent reviewer, by reading.

**How it showed.** After `add_done_callback` and `release`, the callback was given a cancelled future. After `del`, it got the value.

**Cause.** `release` empties the handle, which is the one that callbacks are given.

**Fix.** A release takes effect once the future's callbacks have returned. Giving them a copy of the handle would have broken those that compare it with `is`.

**Cost.** The value is kept until then, as it is after `del`.

**Test.** `test_a_released_future_keeps_its_value_for_its_callbacks`.
