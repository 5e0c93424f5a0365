# V96: wait passes over futures in other containers

**Found by:** An independent tester.

**How it showed.** `wait` returned at once for `{future: label}`, the usual form with `concurrent.futures`, and for a deque or a Series of futures. The script reused the input file, and the calls read the next batch.

**Cause.** `waiting._leaves` reads only a dictionary's values, and takes any unlisted container for one with no futures. `fire_and_forget`, `cancel` and `progress` use it too. `as_completed` takes all three.

**Fix.** None yet.

**Test.** `tests/bugs/client/wait_passes_over_other_containers.py`.
