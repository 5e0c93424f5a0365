# N48: a loop on a frame with text keeps every input

**Found by:** An independent tester.

**How it showed.** After 15 steps, each of which read a persisted array, the workers held 440 MB and not 40.

**Cause.** Since the fixes of H29 and H34, a derived frame keeps its inputs until its digests are known, and one with a replay never gets them in the background (`resolve_if_ready`, in `graph/dask/serial_names.py`). This was read from the code.

**Fix.** Open, and no fix has been tried. Undoing H34's fix would bring back a deadlock.

**Test.** `tests/bugs/client/loop_on_a_frame_with_text_keeps_every_input.py`, expected to fail.

**Cost.** None that we know of.
