# I11: resource names reached the administrator's terminal unescaped

**Found by:** An independent tester.

**How it showed.** `tidegraph status` printed an escape sequence that an analyst had used as a resource's name.

**Cause.** Each kind of name was made safe where it came in, and this one was forgotten. So was the reason that a client gives for leaving, which is logged.

**Fix.** Text is also made printable where it goes out: in every table, `why`'s story, error lines and log lines. Resource names must be printable.

**Test.** `test_no_control_character_reaches_a_table_or_a_log`.

**Cost.** None.
