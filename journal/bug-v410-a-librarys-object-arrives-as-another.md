# V410: a library's object arrives as another

**Found by:** An independent tester.

**How it showed.** A module's `scipy.stats.Normal(mu=288, sigma=5)` was the standard normal in tasks, and a Shapely geometry lost its precision grid.

**Cause.** An image trusted each library's pickle. `Normal.__new__` with no arguments chooses another class, and WKB has no room for a grid.

**Fix.** A bare object is made of the very class. Each other copy's class is checked as it is loaded, and a relative of the original's is refused. Plain public attributes are the original's, whatever the constructor gave. `lossy_pickles` carries a grid, in arguments and results too. [The design](faithful-images.md) says what the check cannot see.

**Cost.** One more call for each geometry that is pickled. A result with a grid has another fingerprint.

**Test.** V410's scripts, and `tests/client/test_faithful_copies.py`.
