# J118: replacing credentials loses every job and dataset

**Found by:** An independent tester.

**How it showed.** An operator drained the workers, and replaced their credentials as `security.md` says: stop the scheduler, delete its file and issue everything anew. No command failed, and every detached result and dataset was gone. Only the scheduler's log said so, afterwards.

**Cause.** The state's identity, its mirror, the checkpoint folder's name and the signatures of packs and results all come from the administrator's key. `recovery._change_places` sets the state aside until that file is given again, but the manual has had it deleted. There is no other way to replace a worker's credentials.

**Fix.** The folders' names and the signing keys are the cluster's *seals*, which the private folder keeps too. They do not include the administrator's key. A new cluster file inherits them: it signs with its own keys, and checks with the former ones, until a start finds no graph that is old enough to need those. A worker whose file is issued anew changes its keys, and keeps its values.

**Cost.** Until then, whoever has the old file and can write to checkpoint storage can forge a pack. Deleting the cluster file no longer begins afresh. This release must have started once before the file is deleted.

**Test.** `tests/bugs/operating/new_credentials_lose_every_job.py`, also with `--live`.
