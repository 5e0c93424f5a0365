# J270: an upgrade fails the detached writes that were unfinished

**Found by:** An independent tester.

**How it showed.** Twelve kinds of detached write waited for a resource in a cluster of 2cd11efb, which was stopped cleanly. The new scheduler converted the state for good and resumed them. Nine then raised "was not written, because its graph has ended". They could not be retried, and the overwrites had already lost their old data. With none of the analyst's code in the graphs, the four writers of frames still failed.

**Promise.** Running graphs outlast an upgrade, or the state is refused untouched.

**Cause.** 2cd11efb kept some graphs' fences as extended attributes until their first write. Executors no longer read those, so the fence seems to have been revoked.

**Fix.** The start is refused, untouched, while a detached job has a turn and its preamble names such a fence. The old release then finishes or cancels it. On the same state, that gave all twelve right. Other writes go on as before: eight of eight did.
Making the fence from its attributes was rejected. Nothing revokes those now, so a late run could bring back a fence that had been taken away.

**Also.** A write that had failed under 2cd11efb cannot be retried, since its fences were elsewhere. The error blamed its folders' rights alone, and now names both causes.

**Test.** `test_a_state_that_cannot_be_upgraded_is_refused_untouched[writing-4]`. That state also has a failed write and one that can go on, and neither may be named.
