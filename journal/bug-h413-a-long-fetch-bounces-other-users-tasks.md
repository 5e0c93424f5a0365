# H413: one user's long fetch bounces other users' tasks

**Found by:** An independent tester.

**How it showed.** While a task waited for 220 MB, other users' tasks on its worker were handed back every second, and lost their fetches.

**Cause.** A user who had run nothing for 10 s had the whole queue of each of their workers retracted, before anybody asked whether they waited for a slot.

**Fix.** Only that user's graphs are retracted, and not from a worker where they wait for a fetch.

**Test.** The scenario `unknown_code_is_not_preempted`, in which the other user's run now stays, and the script by hand.
