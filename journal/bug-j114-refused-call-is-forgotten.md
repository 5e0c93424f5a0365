# J114: a refused call is forgotten in silence

**Found by:** An independent tester.

**How it showed.** The scheduler was paused for a few seconds as a script ended with `fire_and_forget(client.submit(save))`. Nothing raised or was printed, the status was 0, and the call never ran.

**Cause.** While the link looks up, `submit` returns before the dispatcher sends the call. The refusal then only fails the future, and `await_at_close` lets go of it whatever its outcome. A fired call's own error is unreported too.

**Fix.** A fired call and its inputs wait for the scheduler like work under way, with the rest of their batch. One that had queued behind a refused batch is sent later, while its session lasts. Our first version only sent calls again, and a tester showed that a refused batch had failed them by then. Closing logs how many fired calls have failed, for that or any other reason. Having `fire_and_forget` wait for the call's acceptance would have made a graph of each call in a loop.

**Test.** `tests/bugs/client/refused_call_is_forgotten_in_silence.py` and `test_a_fired_call_and_its_input_outlast_a_silent_scheduler`.

**Cost.** Closing can wait out an outage for such a call.
