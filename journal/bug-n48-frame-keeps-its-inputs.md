# N48: a loop on a frame with text keeps every input

**Found by:** An independent tester.

**How it showed.** After 15 steps, each of which read a persisted array, the workers held 440 MB and not 40.

**Cause.** Since the fixes of H29 and H34, a derived frame keeps its inputs until its digests are known, and one with a replay never gets them in the background (`resolve_if_ready`, in `graph/dask/serial_names.py`). This was read from the code.

**Fix.** No frame is made again in the client any more ([V4](bug-v4-divisions.md)). One with text is digested in the background like any other, and the next `persist` lets go of its inputs.

**Test.** `tests/bugs/client/loop_on_a_frame_with_text_keeps_every_input.py`.

**Cost.** A dropped frame with text is read once more before it is freed, if a frame made from it lives.
