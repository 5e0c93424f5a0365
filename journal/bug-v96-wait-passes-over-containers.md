# V96: wait passes over futures in other containers

**Found by:** An independent tester.

**How it showed.** `wait` returned at once for `{future: label}`, the usual form with `concurrent.futures`, and for a deque or a Series of futures. The script reused the input file, and the calls read the next batch.

**Cause.** `waiting._leaves` reads only a dictionary's values, and takes any unlisted container for one with no futures. `fire_and_forget`, `cancel` and `progress` use it too. `as_completed` takes all three.

**Fix.** They take any set or mutable sequence, the standard library's mappings, arrays and tables of objects, and an iterable of the analyst's own class. A mapping's keys count too, but for `cancel`, `retry` and `futures_of` only if its values hold no futures: `cancel({input: output})` must not free the inputs. Other libraries' mappings are left alone, since going through one may read files. `gather` fills a deque, and waits for the futures of the others, which it gives back as they are.

**Test.** `tests/bugs/client/wait_passes_over_other_containers.py`.

**Cost.** None.
