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

## An independent tester's verdict

By reading. None of this was built or measured. **I see a way for most of the remainder,** though none of it is likely in an analyst's program.

| Remainder | Verdict |
|---|---|
| A number that the modules hold twice | It can be made right. Share only the numbers that the modules themselves hold twice, which the walk that finds their places can see. That does not depend on the script's variables, so a loop over them leaves the image as it is |
| A number in a library's object, or among over 1,000 items | It can nearly be told. `f_globals` is already our property, so it can give a view that raises when this one name is fetched, and still answers `in`. The stand-in raises on any other use today, so only a helper that tests the fetched number against `None` would be newly refused |
| C code | It can be told, but for `is`. The stand-ins are added only when Python code reaches for the globals. Added as the function is loaded, C code would find them too, for one entry for each of the script's globals |
| Another script's function | No way for what is stored already. New data could keep the names of its script's globals, and a helper would then meet stand-ins |
