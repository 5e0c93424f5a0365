# H29: persisting part of a persisted frame reads, and waits for, all of it

**Found by:** An independent tester.

**How it showed.** One partition of 6,000 took 1.2 s instead of 0.14 s. With an unrelated partition still running, it waited for that.

**Cause.** The fix of V4 digested every partition of the source at each such `persist`, in case the source was gone by the time that divisions were chosen.

**Fix.** `persist` reads and waits for nothing more. A frame is digested once at most: when divisions are chosen, or else in the background when it is dropped while a frame made from it lives (`graph/dask/serial_names.py`). That also starts at once if the new frame has other inputs.

**Test.** `test_persisting_a_part_does_not_wait_for_the_rest`, `test_a_loop_of_persisted_frames_frees_the_earlier_ones` and `tests/bugs/client/persisting_a_part_reads_the_whole_frame.py`.

**Cost.** A dropped frame is freed only once it has been digested, which shows as a job.
