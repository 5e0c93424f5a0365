# J104: a repeatable dataset is never remade after its pack is purged

**Found by:** An independent tester.

**How it showed.** A dataset's chunks were cut from one record that also held the time of its loading. After a drain its pack was deleted. Every read then raised `GraphLost`, though the chunks always come out the same.

**Cause.** In a trial, `finishing._see_to_unusual` fails as soon as any shared value differs (`is_tried`), before the sealed outputs are compared. Outside a trial that is only a rollback.

**Fix.** A persisted graph is [judged by its outputs alone](bug-j91-one-output-fails-its-siblings.md), in a trial too.

**Test.** `tests/bugs/operating/purged_pack_is_never_remade.py`.
