# T171: a repeated getter drops a table

**Found by** an independent tester.

**How it showed.** A getter set logging up and made an SQLite table afresh. After 8 tasks, 1 of 9 rows was left. Like getters undid the script's change to a settings object or to `os.environ`, or moved tasks to a new folder. One that began with `options.pop(...)` lost the option.

**Promise.** The answer of a serial run (B1).

**Cause.** `getters._Preparing` runs all of the getter's start again in each executor, and puts back only the globals that it fills in.

**In af1c33f2.** It has it too, except with `pop`. But all five were right just before V110's fix.

**Fixed in part.** A getter is not repeated if it calls a library for anything but a set-up. Effects through a local variable or another function, and on `os.environ`, are still repeated, as in af1c33f2. Undoing V110's fix would bring back set-ups that tasks skip, which is the plainer use and which af1c33f2 had right.

**Test.** `tests/bugs/analyst/repeated_getter_drops_a_table.py`.

**Since.** Closed by [the image](modules-as-an-image.md): no executor imports the module again, and tasks have a copy of the script's.
