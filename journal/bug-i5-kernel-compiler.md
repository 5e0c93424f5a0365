# I5: a task had a hidden file overwritten by the compiler of kernels

**Found by:** An independent tester.

**How it showed.** A `.numba_config.yaml` in the worker's folder named a file for numba to write. Likewise, a link among Dask's settings had the fork server read a hidden file into the configuration that tasks inherit.

**Cause.** Both processes ran unconfined, and read settings that tasks can write.

**Fix.** The compiler is confined as a task is, but for the folder of kernels. The fork server must stay free to confine its children, so it imports in a thread that Landlock keeps from the protected paths. Both work in a folder where nobody can put settings.

**Test.** In `tests/cli/test_cli_protected_paths.py`: `test_the_compiler_of_kernels_writes_no_hidden_file_for_a_task` and `test_preloading_reads_no_hidden_file_for_a_task`.

**Cost.** With mount namespaces and a Linux older than 6.2, confined workers preload nothing and share no kernels. A thread is no barrier to code, so a library that runs code from a task's files as it is imported would still be a way out. None on the list is known to.
