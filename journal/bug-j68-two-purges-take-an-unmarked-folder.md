# J68: two purges around a restart take the checkpoint folder

**Found by:** An independent tester.

**How it showed.** A purge of empty folders ran while the scheduler was stopped, and another in its first minute back. The only worker then drained, and a future was lost.

**Cause.** A clean stop removes the file that protects the folder, and one that is made anew stays empty for a minute ([J61](bug-j61-drain-trusts-an-old-pack.md)).

**Fix.** Open: it was found too late to try one. A scheduler that leaves a state should leave that file too.

**Test.** `tests/bugs/operating/two_purges_take_an_unmarked_folder.py`, expected to fail.

**Cost.** None that we know of.

**How it ended.** A scheduler that leaves a state leaves the marker, and one that makes the folder marks it at once. The empty minute let an old folder be moved back. Now a folder that had results is not made again until it is given up. The script passes.
