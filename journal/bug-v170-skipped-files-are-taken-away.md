# V170: files that another job has skipped are taken away

**Found by** an independent tester.

**How it showed.** One job had converted days 0 to 5, and went on. A second, for days 0 to 4, skipped them all and was reported done. The first was killed. While its rerun made them again, the second's next step summed the folder, and gave 2 for 5. With a random split that is made if it is missing, the two jobs ended with different splits. Nothing was raised.

**Cause,** by reading. Reads and tests are not recorded, so undoing cannot know that anybody relies on a finished file.

**In 2cd11efb.** Right: closed files stayed.

**Fixed.** A job that begins while its user's running tasks have finished files is told their folders. Its recorders report each recent file that it tests or reads there. Such a file is kept if it was written in one go, and otherwise its run is not undone. Still unseen: listings, the script's own looks, other users' jobs, jobs that began earlier, and graphs of only Dask's code. Those are [V171](bug-v171-other-looks-are-not-recorded.md).

**Tests.** `tests/bugs/test_undone_neighbours.py`.
