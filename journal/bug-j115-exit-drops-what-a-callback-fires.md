# J115: exiting drops what a callback fires

**Found by:** An independent tester.

**How it showed.** A fired call's callback submitted the next step and fired that too. Exiting waited for the first call and ran the callback, and then cancelled the second. The status was 0, with no output.

**Cause.** `Dispatcher.finish_awaited` lists the awaited calls once, before `Chores.finish` lets the callbacks run.

**Fix.** Closing waits for fired calls and for callbacks by turns, until the callbacks have fired nothing more.

**Test.** `tests/bugs/client/exit_drops_what_a_callback_fires.py`.

**Cost.** A chain of callbacks that fires for ever keeps the client from closing.
