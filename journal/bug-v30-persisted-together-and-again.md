# V30: a frame that is persisted with another, and then again, divides otherwise

**Found by:** An independent tester.

**How it showed.** A seeded sample after `set_index` picked other rows than a serial run's.

**Cause.** A persisted frame's name begins as that of what was persisted. Where that was itself persisted, its name here was taken, and not its serial one.

**Fix.** The serial one is taken (`graph/dask/serial_names.py`).

**Test.** `tests/bugs/client/frames_persisted_together_and_again_divide_otherwise.py`.

**Cost.** None that we know of.
