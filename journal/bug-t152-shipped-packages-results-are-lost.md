# T152: a shipped package's results are silently lost

**Found by:** An independent tester.

**How it showed.** A package in `modules=` saved results in a folder that it found from `__file__`. The calls returned, and no file was kept, if a program or SQLite wrote it, or it was three folders above the package. On a `LocalCluster`, `shutil.move` lost its original too.

**Cause.** Since V88's fix that folder is real, and is the executor's own. `runner.use_file` refuses only the writes that it sees, and only inside `shipped.folder`. `shipped._unpack` leaves the top folder writable, and every folder where there is no mount. A task of a worker that runs as root also wrote inside the package.

**Fix.** A shipped module has the script's `__file__` if its worker can see that, so results go where they would serially. Otherwise they are refused. The archive is unpacked eight folders deep, and all of it is read-only on every worker. Permissions do not bind root. So there a move into it raises beforehand, and a run fails if any folder or file of data has lost the date that it was given.

**Test.** `tests/bugs/writers/shipped_packages_results_are_lost.py` and `test_what_a_shipped_package_writes_near_it_is_kept_or_refused`.

**Cost.** An executor that runs as root looks at each such folder and file after every task. Where workers see the original, files beside `__file__` are read as they are then, and not as they were shipped.
