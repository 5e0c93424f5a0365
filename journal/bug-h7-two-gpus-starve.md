# H7: a task that needed two GPUs starved

**Found by:** An independent tester.

**How it showed.** Each GPU that came free went to a task that needed one.

**Cause.** Nothing was ever held back.

**Fix.** `policy/reserving.py`: a graph that has been given no such task for 10 s reserves a suitable worker's resources, until it is given one.

**Test.** Its scripts are listed under `H7` in `tests/bugs/cases.toml`.

**Cost.** Reserved resources idle until enough are free.

**After testing the fix.** An independent tester found that a reservation starved a third user beside a free GPU, for as long as the other GPU's task ran. A user with no slot may now use what is spare while a run from before the reservation is still there (`reservation_starves_a_user_beside_a_free_gpu.py`). Once those have ended, others wait for at most that one task.
