# V515: files opened in parallel are read as replaced

**Found by:** An independent tester.

**How it showed.** After `open_mfdataset(parallel=True)`, or `scatter` of an open data set, a file that is replaced is silently read as the new one: 280 K comes out as -266.3 °C, where a serial run gives 6.85.

**Cause.** `sources._reduce` protects only handles that the client holds, and nobody compares the version that the pickle carries.

**Open.**

**Script.** `tests/bugs/found_in_0_4/clients/files_opened_in_parallel_are_read_as_replaced.py`, run by hand.
