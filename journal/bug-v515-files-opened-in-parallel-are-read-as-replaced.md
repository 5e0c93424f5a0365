# V515: files opened in parallel are read as replaced

**Found by:** An independent tester.

**How it showed.** After `open_mfdataset(parallel=True)`, or `scatter` of an open data set, a file that is replaced is silently read as the new one: 280 K comes out as -266.3 °C, where a serial run gives 6.85.

**Cause.** `sources._reduce` protects only handles that the client holds, and nobody compares the version that the pickle carries.

**Fix.** When a file manager arrives from a task, the client holds its file open by a descriptor, until it is closed. So it is sent, or read, as a file that the client had opened would be. To open it with the library would repeat the work that `parallel=True` spreads.

What the client sends also names the inode of its open file, and of that file's folder. A task that finds the same folder and another file raises. That covers `scatter`, and a file that is replaced while the graph runs. To compare the size and time, or the inode alone, would refuse copies on other machines, and mounts that number files anew.

**Cost.** Up to 128 descriptors in the client. A task that opens a file looks at it and its folder too. `job.retry()` raises if such an input has been replaced.

**Test.** `tests/bugs/found_in_0_4/clients/files_opened_in_parallel_are_read_as_replaced.py`.
