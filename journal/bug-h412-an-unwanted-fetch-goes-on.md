# H412: a fetch that nobody wants goes on

**Found by:** An independent tester.

**How it showed.** After a job was cancelled, its large input was still sent, and held up others on that link.

**Cause.** Only a transfer's arrival or failure ended it.

**Fix.** A transfer of 1 MiB or more ends once none of its values is wanted. A smaller one is left, since ending it closes its connection.

**Test.** `test_a_long_transfer_ends_once_its_reader_is_cancelled`, in `tests/sim/test_crowded_links.py`.
