# I406: a notebook saves the dashboard's token

**Found by:** An independent tester.

**How it showed.** A client at the end of a cell put its user's token in the saved notebook.

**Cause.** The card links to the dashboard, and the link signs its reader in.

**Open.**

**Test.** `tests/dashboard/test_wrong_reports.py`.
