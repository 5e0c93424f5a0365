# N71: an automounter's checkpoint storage would be refused after a reboot

**Found by:** An independent tester, by reading the code.

**How it showed.** It was not shown with a real automounter, for want of one. Such storage is not listed as mounted until it is looked at, so the scheduler would have gone without checkpoints.

**Cause.** The check that storage is mounted where it was came before any look at it.

**Fix.** Storage that is not listed is looked at, for up to 5 s, and the list is read again (`state/home.py`).

**Test.** `tests/scheduler/test_automounted_storage.py`, with a stand-in for the list.

**Cost.** None that we know of.
