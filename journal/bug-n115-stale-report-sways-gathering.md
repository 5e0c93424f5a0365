# N115: a stale report changes which reports gather

**Found by:** The developers, on first offering stale messages to a scheduler whose reports were gathering.

**How it showed.** Its twin, which got none, placed tasks otherwise. No answer changed, but promise 3 says that nothing does.

**Cause.** A stale `Finished` took a place in the queue of batches. And a report about a run that had finished was not seen to be stale while its worker held the value, so it ended their wait.

**Fix.** Both are now ignored before they touch a batch.

**Cost.** One look at each report, while the scheduler is paced.

**Test.** `test_stale_messages_change_no_decision_while_reports_gather`.
