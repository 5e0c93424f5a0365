# J10: `keep=math.inf` ends the client's session

**Found by:** An independent tester.

**How it showed.** All its other jobs and data were lost.

**Cause.** The client passed on what the scheduler takes for a malformed message.

**Fix.** `keep`, `retries`, `priority` and `name` are brought within range, from annotations too. Settings of over 4 MiB, for which the scheduler also ended the session, raise `GraphError`.

**Test.** `test_an_extreme_option_is_taken_as_the_most_there_can_be` and the two after it.
