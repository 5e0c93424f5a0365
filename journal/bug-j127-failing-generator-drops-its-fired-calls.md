# J127: a failing generator drops its fired calls

**Found by:** An independent tester. It was never released.

**How it showed.** `fire_and_forget` was given a generator that submitted three calls and then raised. Closing cancelled all three.

**Cause.** Since V96's fix, `waiting._leaves` went through a whole iterable before it gave any future.

**Fix.** It gives each future as it meets it.

**Test.** `tests/bugs/client/failing_generator_drops_its_fired_calls.py`.
