# N407: ordinary modules are refused

**Found by:** An independent tester.

**How it showed.** A function under a wrapt decorator, an enum of times, a message to loguru and a cached Icechunk repository were refused. An object of a subclass of `Decimal` failed every task of its module.

**Cause.** The first two had no reduction. A message was taken for a set-up, and Icechunk was an unknown library with compiled code. An object that C code lays out could not be turned into a stand-in, so its error ended the whole load.

**Fix.** wrapt's wrappers are made again, and subclasses of dates and `Decimal` are copied without their constructors. loguru's messages are excused, and Icechunk is known. An object that cannot become a stand-in is noted, and each global that leads to it gets one.

**Cost.** None.

**Test.** N407's scripts, of which one needs loguru, and `tests/client/test_faithful_copies.py`.
