# H500: failed call holds up unrelated calls

**Found by:** An independent tester.

**How it showed.** After one future fails, new calls of that function do not start while an older call that shares one argument with them is running, though slots are idle. No fault, no warning.

**Cause.** `client/futures/repeats.py` takes any shared rare literal for a repeat, and waits with no limit. The journal (T122) admits the cost, and no document does.

**Open.**

**Script.** `tests/bugs/found_in_0_4/core/a_failed_call_holds_up_unrelated_calls.py`, run by hand.
