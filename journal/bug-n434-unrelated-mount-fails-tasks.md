# N434: an unrelated mount fails tasks

**Found by:** An independent tester.

**How it showed.** A task that uses no file failed, since the client had a mount that the worker's namespace lacked. H11's script can fail so too.

**Cause.** `filesystem/views.py` cannot know which mounts tasks use, and refuses any lack.

**Open.**

**Test.** `tests/bugs/test_unrelated_mounts.py`.
