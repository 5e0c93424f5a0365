# V129: a setting beside a connection is missed

**Found by** an independent tester.

**How it showed.** `init(region)` opened an SQLite connection and set `REGION`, both under `if DB is None`. After `init("europe")` in the script, tasks that only read `REGION` used the default.

**Promise.** The answer of a serial run (B1), with a module's values as the script has them at submission.

**Cause.** `Memos.unsent` withholds a whole group of names if one cannot be sent, and expects each process to fill it in. Tasks never call `init`, and do not know its argument.

**In af1c33f2.** It has it too.

**Fix.** Closed by [the image](modules-as-an-image.md): no executor imports the module again, and tasks have a copy of the script's.

**Test.** `tests/bugs/analyst/setting_beside_a_connection_is_missed.py`.
