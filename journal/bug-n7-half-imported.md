# N7: importing pandas fails a submitted call

**Found by:** An independent tester.

**How it showed.** Calls failed as unpicklable while the main thread imported pandas.

**Cause.** The thread that sends calls used attributes of modules that were half imported.

**Fix.** A library's types are looked up with a default, since it can have no objects before it has them.

**Test.** `test_a_library_may_be_half_imported`.
