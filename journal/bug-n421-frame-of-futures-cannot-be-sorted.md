# N421: `dd.from_delayed(futures)` cannot be persisted or sorted

**Found by** an independent tester.

**How it showed.** `persist`, `set_index` and `sort_values` raised `AttributeError`.

**Cause.** `doubt_about` took each operand for a `Delayed`, and asked for its graph.

**Fix.** A future has none, and raises no doubt: no serial run has futures to compare with.

**Cost.** None.

**Test.** `test_a_frame_of_futures_can_be_persisted_and_sorted` in `tests/client/test_unknown_ends.py`.
