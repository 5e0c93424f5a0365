# V83: more ways to miss a global that was not sent (partly open)

**Found by:** An independent audit (its L15).

**How it showed.** After `import typing as t`, a dataclass that a task defines took `"t.ClassVar[int]"` for a field. And a helper that compares its caller's global with `is` got False.

**Cause.** Executors knew only the usual names of `ClassVar` and its like. A stand-in for a global raises on any use, but `is` cannot be intercepted.

**Fix.** The roll call of a script's globals now names those aliases (`values/scripts.py`). It also says where a module has the same object, for a class, a function, an enumeration's member, a sentinel, or an object beside its class. A helper then finds the real one. So it does for any global of the analyst's modules that executors are sure to have as the script does (`module_states.place_of`).

Something changeable or a sentinel within such a global goes by the script's identity for it, which the executor knows from matching. A path such as `LIST[0]` would find another object once a task had changed the list.

**Still open** for `is` with a number that the modules hold twice, and by reading for C code and for another script's function. Raising at the look-up was weighed, but would refuse helpers that only ask whether a global is set.

**Test.** `fields()` in `tests/client/test_reflection.py`. `test_a_helper_that_compares_an_unsent_global_by_identity_is_right_or_raises` is expected to fail for such a number.

**Cost.** A few look-ups for each global at each submission.

**Since.** Narrowed with [the image](modules-as-an-image.md), which says what remains and what was tried.
