# T35: a raster that was saved over its source was destroyed

**Found by:** An independent tester.

**How it showed.** With no `lock`, the call raised and left a raster of zeros.

**Cause.** Only a save with a lock had a draft. Without one rioxarray replaces the file, and then computes.

**Fix.** Every lazy array has a draft.

**Test.** In `tests/client/test_changed_targets.py`: `test_a_raster_can_be_saved_over_its_source` and the one after it.

**Cost.** Room for both files meanwhile.
