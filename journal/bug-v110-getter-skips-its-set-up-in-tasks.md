# V110: a getter skips its set-up in tasks

**Found by** an independent tester.

**How it showed.** A module's `get_logger()` added a file handler if its global `_logger` was `None`. Once the script had called it, every line that tasks logged was lost. So it was with a dictionary of loggers. A getter that imports and styles Matplotlib gave figures of 640 by 480 in place of 192 by 144. No error was raised.

**Promise.** Promise 1.

**Cause.** The script's `_logger` is sent by its name, without its handlers or level, and so is a module. The task then skips the guarded set-up. `Memos.read` leaves a guard to each process only if it is a flag set to `True`, a set that is added to, or compared with `==` or `!=`. It does not for `is None` or a dictionary's key.

**In af1c33f2.** **It is right there, so this is a regression.**

**Fix.** None was tried. It is open.

**Test.** `tests/bugs/analyst/getter_skips_its_set_up_in_tasks.py`, and with `--plot`.
