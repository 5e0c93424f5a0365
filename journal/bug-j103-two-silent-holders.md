# J103: a second silent holder is not replaced

**Found by:** An independent tester.

**How it showed.** Four of six machines fell silent 7 s apart, with the default lease, and a dataset of 3 MB was lost.

**Cause.** J92's fix copies only values with exactly one backup. A value has two backup columns, so once two of its three holders are silent it gets no other copy until the first lease ends.

**Fix.** A silent worker's backup is listed as a cache, so it stays an heir, and another is ordered in its place.

**Cost.** A worker that comes back keeps that fourth copy.

**Test.** `tests/bugs/core/two_silent_holders_leave_one_copy.py`.
