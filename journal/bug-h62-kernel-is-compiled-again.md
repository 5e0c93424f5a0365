# H62: after faults, the slowest kernel was compiled twice in a row

**Found by:** CI, and the developers.

**How it showed.** `test_fault_spell.py` once missed promise 4's deadline in CI, with no logs kept. Copies of it on crowded cores mostly ended 15 to 27 s after the last fault, but five of 40 took 30 to 48 s. The slowest two spent the difference on the median's kernel. None missed the deadline, so that this was CI's cause is likely, but not proved.

**Cause.** Only one worker of a machine compiled ahead, and if that one died, the others never tried again. Then a task waited 20 s for the next worker's compiler, gave it up seconds before it ended, and began from the start.

**Fix.** A compiler touches its lock while it lives. Others wait for as long as it does, also when compiling ahead, and one of them takes over at once if it dies, or after 5 s if it is frozen (`runtime/executor/kernels.py`). An independent tester found that on a full disk they then compiled one after another, each in vain. So one that cannot write its code still gives it to its worker, and tells the others not to wait.

**Test.** `test_another_worker_compiles_ahead_if_the_first_cannot`, `test_a_slow_compiler_is_waited_for` and `test_compilers_do_not_queue_on_a_full_disk`, in `tests/worker/test_kernels.py`. `test_fault_spell.py` is unchanged.

**Cost.** Each worker has a waiting process of about 20 MB until the kernel is there. A compiler that lives but never ends is waited for.
