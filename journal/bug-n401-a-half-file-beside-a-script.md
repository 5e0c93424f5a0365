# N401: a half-written file beside a script fails unrelated graphs

**Found by** an independent tester.

**How it showed.** Even `submit(abs, -1)` raised, for anybody.

**Cause.** Tidegraph's own search for modules went through the watched `os.listdir`.

**Fix.** A listing outside any task's code is not reported.

**Cost.** None.

**Test.** `test_a_half_file_is_met_by_whatever_lists_or_moves_its_folder` in `tests/faults/test_repeating.py`, and its script.
