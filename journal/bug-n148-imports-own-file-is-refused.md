# N148: an import's own file is refused

**Found by** an independent tester.

**How it showed.** A module opened `cache_UUID.db`, or its own copy of a netCDF file. Every task raised `GraphError`. So did those that read an open dataset's old variable, once the script had added one of 48 MB.

**Promise.** The answer of a serial run (B1).

**Cause.** V107's fix refuses what an import opened from another path, unless that is temporary or has the process's id. A dataset is sent or refused as a whole.

**In af1c33f2.** It is right there, so this is a regression.

**Fix.** It is open.

**Test.** `tests/bugs/analyst/imports_own_file_is_refused.py`.
