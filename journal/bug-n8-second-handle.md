# N8: a second handle got no result

**Found by:** An independent tester.

**How it showed.** Of two handles on one running detached job, the second raised `ValueError`.

**Cause.** They share one record of the outputs, which the first cleared.

**Fix.** A record that is shared is kept, and each handle decodes its own copy.

**Test.** `tests/bugs/client/second_handle_on_a_detached_job_gets_no_result.py`.

**Cost.** None that we know of.
