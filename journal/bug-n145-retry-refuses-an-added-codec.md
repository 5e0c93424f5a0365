# N145: a retry refuses the codec that its job lacked

**Found by:** An independent tester.

**How it showed.** A task raised numcodecs' "codec not available", and its worker was replaced by one with the plugin. The retry failed for good, for "other libraries", and the job's `at_most_once` result was gone.

**Promise.** B8. `docs/operating.md` lets a job go on if it failed for want of a library that new workers add.

**Cause.** `endings.is_want_of_library` looks only for `ImportError` and the word "install". An error from a register of plugins need have neither.

**In af1c33f2.** Not known. The case passes on c04b055d.

**Fix.** At first the words of numcodecs and fsspec counted too. Since [V123](bug-v123-retry-mixes-libraries-for-an-errors-words.md) no words do: the refusal keeps the job, and its user can let it go on.

**Test.** `tests/bugs/operating/retry_refuses_an_added_codec.py`.
