# V417: a module's generator repeats its numbers

**Found by:** An independent tester.

**How it showed.** Members of an ensemble drew the same numbers, unrefused, from a generator that was given to numba, made in `__tidegraph_setup__`, held in a `threading.local`, or of a subclass of `Random`.

**Cause.** Generators were sought by a walk from a module's globals, before set-ups and thread-locals, and by their exact class. A `Generator` whose bits something else held was replaced by a copy that then gave up watching.

**Fix.** Every source of random numbers in a loaded part's memo is watched by its state, wherever it is held. Set-ups run under the same watch as an import. A `Generator` is replaced only if nothing else holds its bits, and is otherwise watched by them.

**Cost.** A pass over each part's memo as it is loaded.

**Test.** V417's script, which takes too long for CI, and `tests/client/test_random_streams.py`.
