# H84: an environment on hung storage stops every worker

**Found by:** An independent tester.

**How it showed.** A worker's `--data` held `ada/venv`, and then hung. A new client's `abs(-7)` was still waiting after 65 s, and the worker was paused. Without that environment it is answered.

**Cause.** By reading: `allowance._analysts_pythons` adds paths inside the data mount to `read_only`, and `mounts.enter` looks each up (`is_real`) as every executor starts. The shelter and its gates cover only checkpoint and state storage.

**Fix.** That search is undone, and I17 is open as it was.

**Test.** `tests/bugs/operating/environment_on_hung_storage_stops_workers.py`.
