# N107: a report does not say which operation left slots idle

**Found by:** CI, where `dashboard/test_causes.py` had varied before.

**How it showed.** A chain of 3 s was "limited by the critical path", without "mostly during 'step'".

**Cause.** Idle slots were put down to the runs that workers named in their answers to pings. That report's stream has a gap near each tick, so all three answers seem to have fallen between runs.

**Fix.** They are put down to whatever has finished since the last look, or is still running.

**Test.** `test_a_chain` in that file. It shows the bug only by chance.
