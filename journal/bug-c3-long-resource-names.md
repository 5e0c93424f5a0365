# C3: two huge resource names broke `status`, and ended the scheduler

**Found by:** An independent tester.

**How it showed.** Two calls with names of 35 MB made the status report too large to send. If the answer had waited for a sync, the error ended the scheduler.

**Cause.** Names had no limit, a report repeated every unmet need, and an answer that could not be sent raised inside the state's writer.

**Fix.** A name has up to 100 printable characters. Whatever a client sends, a view shows eight needs of eight names, cut short. An answer that is still too large loses graphs from its list, or becomes an error for the one who asked.

**Test.** `tests/cli/test_cli_hostile_names.py`.

**Cost.** Longer names are refused.
