# N114: a caller with nothing left to do is refused a retry

**Found by** following two leads of [T95's fix](bug-t95-retry-of-half-a-call.md), on Python 3.11, 3.12 and 3.13.

**How it showed.** `client.retry(error)` raised `CannotRetry` for `return x.compute()` inside `with xr.open_dataset(...)`, before a `finally`, or in a branch. On 3.13 it did for any call with a keyword. On 3.11 a keyword had the opposite effect: `sorted(xs, key=f)` passed for a direct call of `f`.

**Cause.** The bytecode was read straight on from the call, and the keywords' names were taken for a part of the callee.

**Fix.** `client/call_sites.py` follows jumps, passes over a `finally` and the exits of a few managers that only close or restore, and leaves out those names. Any other manager is still refused, since it may have rolled back.

**Cost.** None.

**Test.** `tests/client/test_call_sites.py`, which was run on all three versions.
