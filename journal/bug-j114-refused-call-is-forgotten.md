# J114: a refused call is forgotten in silence

**Found by:** An independent tester.

**How it showed.** The scheduler was paused for a few seconds as a script ended with `fire_and_forget(client.submit(save))`. Nothing raised or was printed, the status was 0, and the call never ran.

**Cause.** While the link looks up, `submit` returns before the dispatcher sends the call. The refusal then only fails the future, and `await_at_close` lets go of it whatever its outcome. A fired call's own error is unreported too.

**Fix.** None yet.

**Test.** `tests/bugs/client/refused_call_is_forgotten_in_silence.py`.
