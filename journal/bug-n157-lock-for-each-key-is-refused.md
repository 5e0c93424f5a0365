# N157: a lock that the script has made in a module is refused

**Found by** an independent tester.

**How it showed.** With `LOCKS = defaultdict(threading.Lock)`, tasks raised `GraphError` for the key that the script had tried. So they did for a `ThreadPoolExecutor` that `init()` put in a global that was `None`, and for a last figure that the function closes before it makes the next.

**Promise.** The answer of a serial run (B1), with a module's values as the script has them at submission.

**Cause.** `module_parts._is_alike` sends no such object, since any other would do. But the executor's import has none in that place, so `_could_be` fails in `Matcher._compound`, which leaves a refusing stand-in.

**In af1c33f2.** It runs all three, so this is a regression.

**Fix.** Closed by [the image](modules-as-an-image.md): no executor imports the module again, and tasks have a copy of the script's.

**Test.** `tests/bugs/analyst/lock_for_each_key_is_refused.py`.
