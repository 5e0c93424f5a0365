# N117: a task cannot save a module's set as YAML

**Found by:** An independent tester.

**How it showed.** A module's settings hold a set, and another global is taken from them. In a task, the set is of a subclass that YAML refuses.

**Cause.** `Matcher._set` gives a subclass that keeps the script's order to every set in a global that another global rests on.

**Fix.** A set keeps the script's order only if a container or an object was made from its global, and not just a text.

Such a set is now a plain one too (`set_tables.arranged`). We had thought that none could be given another order. But a search goes on past removed members, so each member can sit anywhere along its own search's path. Teaching YAML the subclass would have left `type(x) is set` wrong.

Above 250 members it is still a subclass, since the table grows with their square, and so is [a task's copy](bug-v106-copy-of-a-modules-set-has-another-order.md). Executors now teach PyYAML and ruamel.yaml that subclass, which also serves sets that are arguments.

**Still open** for other code that goes by the exact class of those.

**Test.** `tests/bugs/analyst/a_modules_set_cannot_be_saved_as_yaml.py`, and `test_a_set_that_a_list_was_made_from_is_plain`, which is expected to fail with 300.

**Cost.** With 20 members the table takes 64 kB and 3 ms to make, and `in` takes 0.25 µs. With 250 those are 4 MiB, 0.3 s and 5 µs.

**Since.** A script whose own code could tell now has [its hash secret](hash-secret.md) in tasks, so its sets of text are plain at any size.
