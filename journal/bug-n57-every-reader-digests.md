# N57: every graph on kept data reads all the script's large globals

**Found by:** An independent tester.

**How it showed.** After a task that named four large grids was persisted and dropped, unrelated graphs took 10 ms of the client's time and not 2.

**Cause.** The fix of [V24](bug-v24-functions-come-back-as-copies.md) looked at every global that kept data had ever named.

**Fix.** A global is looked at only while data lives whose tasks named it, or that was persisted while such data lived.

**Test.** `tests/bugs/client/every_reader_digests_the_scripts_globals.py`.

**Cost.** Until then each reader still pays, since the client cannot tell whether a result holds a function: about 4 ms for 48 MB.
