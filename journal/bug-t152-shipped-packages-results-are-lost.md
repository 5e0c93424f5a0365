# T152: a shipped package's results are silently lost

**Found by:** An independent tester.

**How it showed.** A package in `modules=` saved results in a folder that it found from `__file__`. The calls returned, and no file was kept, if a program or SQLite wrote it, or it was three folders above the package. On a `LocalCluster`, `shutil.move` lost its original too.

**Cause.** Since V88's fix that folder is real, and is the executor's own. `runner.use_file` refuses only the writes that it sees, and only inside `shipped.folder`. `shipped._unpack` leaves the top folder writable, and every folder where there is no mount. A task of a worker that runs as root also wrote inside the package.

**Test.** `tests/bugs/writers/shipped_packages_results_are_lost.py`.
