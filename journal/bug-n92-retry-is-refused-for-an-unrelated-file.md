# N92: a retry is refused for an unrelated file

**Found by** an independent tester. A detached `to_csv` failed unwatched, and its missing input was added beside the output. `tidegraph retry` said that the target had been written since.

**Cause.** A client that comes late has no list of the outputs as they were at the failure, so it goes by the whole folder's time.

**Fix.** If the folder has changed, the outputs are judged by their own times. That alone would miss a finished output that had been deleted. So each missing one must be named in the recipe of a write that the scheduler has yet to finish (`client/sent.py`). A folder that is claimed whole, such as a Zarr array's, is judged as before.

**Cost.** Such a retry asks for the state of each task.

**Tests.** `test_a_late_retry_minds_only_its_own_files_in_their_folder`, and `tests/bugs/operating/retry_is_refused_for_an_unrelated_file.py`.
