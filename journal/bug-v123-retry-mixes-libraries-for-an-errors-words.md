# V123: a retry mixes libraries because of an error's words

**Found by:** An independent tester.

**How it showed.** A task raised `ValueError("the gauge was not installed")`, and its worker was replaced by one with an optional library. The retry returned five values made without it, and one made with it.

**Promise.** B1.

**Cause.** `endings.is_want_of_library` searches the text of any error, including its user's own.

**In af1c33f2.** It has the bug too.

**Fix.** None yet.

**Test.** `tests/bugs/operating/retry_mixes_libraries_for_an_errors_words.py`.
