# H48: `persist` hung after many steps on a persisted frame

**Found by:** The developers, while testing the fix of [V4](bug-v4-divisions.md).

**How it showed.** Forty columns were assigned one after another to a persisted frame. Its `persist` had not returned after ten minutes, where a serial run takes a second.

**Cause.** The fix of V4 puts stand-ins into a frame's expression. Dask's `substitute` rebuilds a step once for every path that leads to it, and each `assign` multiplied the paths.

**Fix.** Each step is rebuilt once (`graph/dask/serial_names.py`). That `persist` takes 0.85 s.

**Test.** `test_set_index_chooses_the_serial_divisions[many paths]`.

**Cost.** None that we know of.
