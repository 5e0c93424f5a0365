# T77: Icechunk's branches and tags were not synced

**Found by:** A developer, who followed a tester's lead.

**How it showed.** A graph's chunks were flushed, and a branch or tag was pointed at that snapshot. A record of `fsync` had nothing of the file that says so, so a power cut could leave the data with no name. We did not cut the power.

**Cause.** The fixes of [T49](bug-t49-unsynced-icechunk-and-archives.md) and [T64](bug-t64-icechunk-flush.md) knew only a session's calls.

**Fix.** A repository in a local folder is synced after each call that makes, moves or deletes a branch or a tag, and after `rewrite_manifests`.

**Test.** `test_an_icechunk_branch_or_tag_is_synced` in `tests/faults/test_lasting_writes.py`.

**Cost.** As for `commit`.
