# J84: an interrupted publication replaces a newer dataset

**Found by:** An independent tester.

**How it showed.** Ctrl-C interrupted `publish_dataset` on a busy cluster. It took the name later, and closed a dataset that had been published since.

**Cause.** It was never cancelled, and the name went to whichever publication finished last.

**Fix.** Ctrl-C cancels it, unless it has just taken the name. And publications take effect in the order of their submission: one that is overtaken counts as replaced at once, which also covers a publisher that is killed.

**Test.** `tests/bugs/client/interrupted_publish_replaces_a_newer_dataset.py`.
