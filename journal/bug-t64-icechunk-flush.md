# T64: Icechunk's `flush` returned before anything was synced

**Found by:** A developer, who followed a tester's lead.

**How it showed.** A session that was stored to and then flushed had synced neither its snapshot nor the chunks that the client had written, so a power cut could lose them.

**Cause.** The fix of [T49](bug-t49-unsynced-icechunk-and-archives.md) knew only `commit`.

**Fix.** `flush` is treated in the same way. So is `amend`, which the Icechunk that we test with does not have. For a branch or tag that is later pointed at the snapshot, see [T77](bug-t77-icechunk-branches-and-tags.md).

**Test.** `test_an_icechunk_snapshot_is_synced_however_it_is_made` in `tests/faults/test_lasting_writes.py`.

**Cost.** As for `commit`.
