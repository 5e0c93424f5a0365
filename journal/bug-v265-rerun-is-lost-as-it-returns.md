# V265: a rerun that is lost as it returns is undone only in part

**Found by** an independent tester, with cases that were aimed at the fix of [V260](bug-v260-lost-as-it-returns.md).

**How it showed.** A task joined its inputs into an archive, and removed them. It was killed. Its second run was lost after it had returned, and before the scheduler had its result. The third wrote an empty archive, and nothing was raised.
Two kills in mid-run give the right archive. A task that moves its inputs, and does not remove them, raises `SkippedFile`.

**Cause.** The second run finds the inputs [behind a veil](undoing-behind-a-veil.md), and removing them there is in no log of its own. It lifts the veil as it returns. So undoing that run does not bring them back.

**In 2cd11efb.** One kill is enough, since it undoes nothing.

**Test.** `tests/bugs/test_closing_check.py`.
