# N92: a retry is refused for an unrelated file

**Found by** an independent tester. A detached `to_csv` failed unwatched, and its missing input was added beside the output. `tidegraph retry` said that the target had been written since.

**Cause.** A client that comes late has no list of the outputs as they were at the failure, so it goes by the whole folder's time.

**Fix.** **Open.** Judging only the outputs' own times was weighed, and not built: a finished output that had been deleted would then go unnoticed, and the retry would succeed without it. That needs a record of which outputs were written.

**Cost.** None.

**Test.** `tests/bugs/operating/retry_is_refused_for_an_unrelated_file.py` is expected to fail.
