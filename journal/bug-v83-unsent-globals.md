# V83: more ways to miss a global that was not sent (partly open)

**Found by:** An independent audit (its L15).

**How it showed.** After `import typing as t`, a dataclass that a task defines took `"t.ClassVar[int]"` for a field. And a helper that compares its caller's global with `is` got False.

**Cause.** Executors knew only the usual names of `ClassVar` and its like. A stand-in for a global raises on any use, but `is` cannot be intercepted.

**Fix.** The roll call of a script's globals now names those aliases (`values/roll_calls.py`). It also says where a module has the same object, for a class, a function, an enumeration's member, a sentinel, or an object beside its class. A helper then finds the real one. So it does for any global of the analyst's modules that executors are sure to have as the script does (`module_states.place_of`).

Something changeable or a sentinel within such a global goes by the script's identity for it, which the executor knows from matching. A path such as `LIST[0]` would find another object once a task had changed the list.

**That left** `is` with a number that the modules hold twice, C code, and another script's function. Raising at every look-up was weighed, but would refuse helpers that only ask whether a global is set.

**Test.** `fields()` in `tests/client/test_reflection.py`. `test_a_helper_that_compares_an_unsent_global_by_identity_is_right_or_raises`.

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

## What was built from it

| Remainder | Now |
|---|---|
| A number that the modules hold twice, in a library's object, in a set, as a constant of a function, or among over 1,000 items | It raises as it is fetched, and `in` still answers. The client counts the places that hold that very object. Only if there is one, but no single one to point to, does a helper get a view (`unsent.Wary`) in place of the dictionary. `math.inf` and its like are found by name |
| C code | The stand-ins and constants are added as the function is loaded, but not for a name that it uses itself |
| Another script's function | A dataset and a detached job keep the names of their script's globals, and a script that opens them passes those on in its roll call. That also covers a function whose globals a task has changed, which had lost its script's mark |

- **Sharing a number that is held twice** would make it right. But a part learns that only by being pickled, so every module with `0.5` in two lists would be pickled twice, and parts would need each other for a number. The view was needed anyway.
- **A view for every unsent number** needs no counting, but nearly every script has a float, and a `global` statement that is run in a view is lost.
- **A key whose `__eq__` raises** would serve C code too, but cannot tell `in` from a fetch, and slows every look-up of a global.
- **Names in each function's pickle** would change the bytes of results, so a stored one could not be made again.

A copy of the view, as by `dict`, raises too. That refuses a helper which copies its caller's globals, in a script that has such a number and does not name it in that function. `typing` is spared.

Functions that 0.3.0 stored have no names with them. A helper now gets a view of their globals that raises for any absent name, and for a listing (`unsent.Partial`). That refuses one which only asks whether a flag is set. A graph that 0.3.0 itself saved is spared, so that it gives what it gave. The test is `test_a_helper_does_not_miss_a_global_of_another_scripts_function`.

**Still open:** C code that compares with `is` meets a stand-in, for which the tester saw no way either.
