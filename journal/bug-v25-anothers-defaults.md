# V25: a script's function comes back with another's defaults

**Found by:** An independent tester.

**How it showed.** Three functions of one name and code, with different defaults, all came back as the last. An attribute that a task had set on a function was lost.

**Cause.** The fix of [V24](bug-v24-functions-come-back-as-copies.md) took a function for the script's own if its name and code were equal.

**Fix.** A function has a number, and comes back as the original only if its defaults, attributes and cells are as they were sent. If those of any function among its globals have changed, it keeps its copies of them all.

**Test.** `tests/bugs/client/function_comes_back_with_anothers_defaults.py`.

**Cost.** None that we know of.
