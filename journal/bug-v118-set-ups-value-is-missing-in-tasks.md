# V118: a set-up's value is missing in tasks

**Found by** an independent tester.

**How it showed.** The script called `setup_logging()`, which filled a global if it was `None`. Tasks found `None`. With a getter that also silenced warnings, tasks had kelvin where the script had converted its table. With one that named a folder after the time and called `basicConfig`, none of 8 files was in the script's folder. Another module's global of the same name lost the script's value too.

**Promise.** The answer of a serial run (B1).

**Cause.** V110's fix leaves whatever such a function tests to each process, though tasks may never call the function. `Memos.flagged` goes by the bare name, over all modules.

**In af1c33f2.** It has it too. But it was right just before V110's fix.

**Fix.** The global is the script's again, and only the getter's guarded code is run apart: see V110.

**Test.** `tests/bugs/analyst/set_ups_value_is_missing_in_tasks.py`.
