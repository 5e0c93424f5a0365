# T55: a write in an abandoned transaction replaced the old files

**Found by:** An independent tester.

**How it showed.** `to_parquet` inside `with fs.transaction:` had replaced the data set although the block raised.

**Cause.** A transaction is a list of open files in the client's own object. Workers' copies are in none, and commit at once.

**Fix.** A file writer whose file system is in a transaction is refused before any task runs.

**Test.** `tests/bugs/writers/writers_ignore_a_transaction.py`.

**Cost.** The refusal, also of a block that would have succeeded.
