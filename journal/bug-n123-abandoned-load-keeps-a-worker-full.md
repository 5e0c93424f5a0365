# N123: an abandoned load keeps a worker full

**Found by:** An independent tester, while narrowing down H91.

**How it showed.** A worker with a full spill disk and 680 MB of its 1 GB in use ran jobs as usual. After one task had failed to load a spilled value of 200 MB, it stayed full, and another user's `1 + 2` failed with "there is no room".

**Cause.** `holdings.stage` moves the value to `LOADING` and adds it to `w.incoming`, which throttles the worker, so `start_loads` is not called. When the run is handed back, `holdings.let_go` leaves the value in `w.to_load` and `w.incoming`. So the load that nothing wants keeps itself from starting.

**Fix.** A load that has not begun, and that no run waits for, is forgotten before memory is judged.

**Test.** `tests/bugs/liveness/abandoned_load_keeps_a_worker_full.py`.
