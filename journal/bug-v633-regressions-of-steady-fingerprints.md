# V633, N593, N628, K627 and J597: what the fixes of J413 and J503 broke or missed

**Found by:** An independent tester.

**How it showed.** Objects that shared a `__dict__` came apart (V633). A caught `RecursionError` could not be read (N593, N628), and many caught errors were slow (K627). An `ExceptionGroup` that 0.4.0 had stored was not made again (J597).

**Cause.** A state was copied to intern its names. tblib rebuilt a traceback by recursion, and compiled each frame. One trial of an earlier form gave an analyst's exception a `__dict__`, which showed in the next.

**Fix.** A state is copied only if nothing else holds it. A traceback is built in a loop, from generators' frames. An empty `__dict__` is left out for analysts' exceptions too.

**Test.** `tests/values/test_value_history.py`, and J597's script by hand.

**Cost.** 20,000 caught errors take 0.7 s to encode and 0.2 s to decode, in one run on a busy machine. Without tracebacks, as 0.4.0 sometimes sent them, that was 0.17 s in all.
