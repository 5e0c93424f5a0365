# N70: earlier builds were admitted, and failed every function of a script

**Found by:** An independent tester.

**How it showed.** Workers of an earlier build of 0.2.0 joined a new scheduler. Any function that a new client's script defined then raised a `TaskError` there, and likewise the other way round.

**Cause.** Fixes had changed messages and the form of a pickled function, but not `PROTOCOL_VERSION`.

**Fix.** It is 4. Those builds' states were refused already, for their fields.

**Test.** `test_builds_that_send_functions_in_the_earlier_form_are_refused`, in `tests/net/test_handshake.py`.

**Cost.** Such a cluster must be upgraded all at once, and its event logs need the build that wrote them.
