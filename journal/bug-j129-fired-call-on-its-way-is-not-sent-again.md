# J129: a fired call that is on its way is not sent again

**Found by:** An independent tester.

**How it showed.** With the scheduler paused for 8 s, a fired call never ran, nor did one whose input was submitted then. Closing logged it, which was enough for J114's test.

**Cause.** `submission.launch` cancels a refused batch, and `Batch.fail` fails its calls before J114's fix can send them again. A fired call's inputs were never sent again.

**Fix.** A batch that holds a fired call, or an input of one, is left waiting and not refused.

**Test.** `tests/bugs/client/fired_call_on_its_way_is_not_sent_again.py`.
