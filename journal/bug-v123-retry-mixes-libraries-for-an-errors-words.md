# V123: a retry mixes libraries because of an error's words

**Found by:** An independent tester.

**How it showed.** A task raised `ValueError("the gauge was not installed")`, and its worker was replaced by one with an optional library. The retry returned five values made without it, and one made with it.

**Promise.** B1.

**Cause.** `endings.is_want_of_library` searches the text of any error, including its user's own.

**In af1c33f2.** It has the bug too.

**Fix.** The error is no longer looked at. A retry compares the lists of libraries, as any upgrade does, and begins again if it can. If that could repeat an effect and the new list only adds libraries, the job is suspended again with its work, and `retry(mix_libraries=True)` goes on.

| Option | Why not |
|---|---|
| Go by the error's type, `ImportError` | Why a task failed says nothing of what the finished ones would now give. Installing xclim brings bottleneck, which changes xarray's rolling means. It also misses numcodecs and fsspec (N145) |
| Record every import that a run missed, and go on if none was of an added library | This is the true condition, but plugins are found without an import, and every executor would report hundreds of names for every graph |
| Make all again but `at_most_once` results | It repeats users' own appends (N47), and still mixes those results |

**Cost.** A retry after a missing library was installed needs that keyword, if the job had finished any of its user's own functions.

**Test.** `tests/bugs/operating/retry_mixes_libraries_for_an_errors_words.py`.
