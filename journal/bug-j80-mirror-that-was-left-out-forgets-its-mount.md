# J80: one start without the mirror forgot its mount

**Found by:** An independent tester.

**How it showed.** The mirror was not mounted, so the operator left it out once, as the refusal said. The next start with the usual command made it on the bare mount point, and `status` said nothing, as in [J38](bug-j38-mirror-on-a-bare-mount-point.md). Both copies then went with one disk.

**Cause.** Each start replaced the notes of the mounts with those of its own folders.

**Fix.** The notes of the last 24 other names are kept apart, and count again when such a folder is given (`state/home.py`).

**Test.** The scripts under `J80` in `tests/bugs/cases.toml`.

**Cost.** `state-home.json` has one more field, which earlier releases ignore. To use such a path again without its mount, the operator must delete the notes, as `status` says.

**Again.** Another tester did the same with `--state-dir` and no mirror, and with `--checkpoint-dir`. Their earlier notes count too now, in one more field.
