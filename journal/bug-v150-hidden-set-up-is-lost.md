# V150: a set-up that no line of its module shows is lost

**How it shows.** A module runs `exec` on text that sets a library up. Or it keeps the result of a call, and the library changes a setting some calls further in. Tasks run without that change, and nothing raises.

**In 2cd11efb** both were right, since executors imported the module again.

**Cause.** Only the state behind suspect lines is compared: see `set-ups.md`. To suspect every call would refuse modules for the tables that libraries fill on first use, and to suspect every `exec` would refuse those that read their configuration so.

**Fix.** Every call is now judged by [the variables that its library's source may set](set-ups.md#what-a-call-may-set), and [what `exec` runs](set-ups.md#texts-that-are-run) is read or observed.

Reading cannot see compiled state, a setting that is shaped like a memo, or beyond its limits. So [a library that we do not know](set-ups.md#libraries-that-we-do-not-know) is refused or compared whole.

**Test.** `test_a_hidden_set_up_is_right_or_raises` in `tests/client/test_set_ups.py`, and the other cases of `lab` there.
