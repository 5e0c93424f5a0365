# J40: results were saved on a bare mount point, and the mount then covered them

**Found by:** An independent tester, as a lead from reading the code.

**How it showed.** The scheduler started before `--checkpoint-dir` was mounted, and saved a job's results in a folder of that name. Once the storage was mounted, the job could not be collected.

**Cause.** [J31](bug-j31-storage-mounted-late.md)'s check needs a job that already has results there.

**Fix.** The storage's mount is noted like the state's. A start without it does without the storage, says so in `status`, and saves results with the state. The very first start cannot know of a mount.

**Test.** `tests/bugs/operating/storage_mounted_late_hides_new_results.py`.

**Cost.** The storage is not used until the scheduler is restarted. To keep the path and do without that mount, the operator must delete the note, as `status` says.
