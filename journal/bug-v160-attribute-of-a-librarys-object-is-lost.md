# V160: an attribute of a library's object is lost

**How it shows.** A module sets `T.source = Path("obs.csv")` on a `DataFrame`, or an enum on an object of its own subclass of that. A task gets the default of its `getattr`, or the class's value. An independent tester found it.

**In 2cd11efb** it was right, since executors imported the module again.

**Cause.** The library's pickle leaves the attribute out. At first every such attribute was lost. Public ones with plain values are now added, and others are not.

**Test.** `test_so_it_does_a_private_one_or_an_object` in `tests/bugs/test_module_copies.py` is expected to fail.
