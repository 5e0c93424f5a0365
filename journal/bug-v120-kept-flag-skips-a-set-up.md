# V120: a kept flag skips a set-up

**Found by** an independent tester.

**How it showed.** A cached `state()` kept a flag that said that logging was set up. Once the script had logged, all 8 tasks' lines were lost. A method that kept the status of a C library's set-up was skipped likewise.

**Promise.** The answer of a serial run (B1).

**Cause.** V109's fix gives executors all that a cached getter keeps, and a flag is not seen through a local name. V111's fix takes a method for loading if it keeps every call's result.

**In af1c33f2.** It is right there, so this is a regression.

**Fix.** A cached getter whose dictionary has a tested flag is each process's own, as is a method's note of what it has registered. In a module that imports ctypes or cffi, a call through `self` is no longer taken for loading.

**Test.** `tests/bugs/analyst/kept_flag_skips_a_set_up.py`.
