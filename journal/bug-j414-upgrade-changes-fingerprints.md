# J414: an upgrade changed fingerprints

**Found by:** An independent tester.

**How it showed.** A result of 0.3.0 that held a script's dataclass could not be made again under 0.4.0.

**Cause.** 0.4.0 moved `__firstlineno__` among a class's attributes, and the place of the id in xarray's file managers. Nothing compared fingerprints between releases.

**Fix.** A change to the encoding keeps the old way behind `earlier_forms.is_undone`. A graph says which release sent it. If that is another, and a result differs from its stored fingerprint, the executor encodes it with each combination of the changes that it meets undone, 256 at most. A fixed list of earlier encoders would not do, since 0.4.0 encoded each type of exception by its own history.

**Test.** `tests/upgrade/test_fingerprints.py` makes 34 datasets again, from states that 0.3.0 and 0.4.0 wrote.

**Cost.** In an earlier release's graph, each pickled result asks the worker for the stored fingerprints, and one that really differs is encoded again at least once.
