# V102: wait passes over keys that are labelled by futures

**Found by:** An independent tester.

**How it showed.** `wait({client.submit(fit, x): x for x in scattered})` returned with every call pending.

**Cause.** V96's fix counted a mapping's keys only if its values held no futures.

**Fix.** `wait` and `fire_and_forget` take both keys and values.

**Test.** `tests/bugs/client/wait_passes_over_keys_labelled_by_futures.py`.
