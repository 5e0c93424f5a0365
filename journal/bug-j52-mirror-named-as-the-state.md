# J52: a start that named the mirror as the state lost every job

**Found by:** An independent tester.

**How it showed.** The state's disk had died, and the operator gave the surviving folder as `--state-dir`, or exchanged the two options. The scheduler began afresh without a word, which made both copies old.

**Cause.** The check of J35 passed over a former folder if it was given again in either role. But a state and a mirror keep their files in different places.

**Fix.** A folder is passed over only in the role that it is given now.

**Test.** `tests/bugs/operating/mirror_is_named_as_the_state.py`, also with `--swap`.

**Cost.** None that we know of.
