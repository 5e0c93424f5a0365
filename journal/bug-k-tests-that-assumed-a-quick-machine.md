# Tests that assumed a quick machine

**Found by:** CI, and then the developers, who ran the tests with several processes to a core.

## Inputs that are slow to arrive

**How it showed.** `test_inputs_that_are_slow_to_arrive` froze a value's holder for 2 s, and required that its reader had waited over 1 s. Once it had waited 0.8 s.

**Cause.** The test's. Its 2 s began when it opened a gate, but the reader's other input had yet to reach that gate: its executor was still importing modules. Under load that took 0.8 to 1.4 s, the report was right about the rest, and the test failed 6 runs of 6.

**Fix.** The 2 s begin when the report shows the reader waiting. If starting took over 1 s, the freeze and the wait that is required grow with it.

## Timeouts

**How it showed.** With a third of a core, `test_an_endless_task_is_killed_and_named` and `test_a_timeout_uses_a_retry` both failed.

**Cause.** The tests'. A timeout counts a task's imports, as documented, and the module of their tasks imported the whole client for one annotation. So they timed out before their first line.

**Fix.** That module no longer imports the client. The tests are unchanged.

## Others, with two to four test processes to a core

| Test | What it assumed | Now |
|---|---|---|
| `test_jobs_confirmed_between_spells_of_a_full_disk_all_survive` | That a restart takes under 4 s, after which promise 5 has a submission refused. Its submitters stopped, and it timed out | A refusal in a restart is allowed only after those 4 s. A submitter's error is shown at once |
| `test_shares_and_caps_hold_while_workers_fail` | That a task starts at once. Each new executor imported pytest and the client, which took 36 s of the 60 | Its task is in a light module |
| `test_a_store_written_under_a_wave_equals_the_serial_one` | That its gate is reached within 60 s. It took 72 | The wait for a gate is as long as the wait at it |
| `test_it_ends_with_the_scheduler` | That a scheduler answers within 4 s of writing its file, though it has a multiplexer to start | The rig waits until it answers |

In none was the system wrong. Four more tests only ran out of time, with about a tenth of a core, and passed with more.

**Expected failures that could have passed,** found by reading. K6's let its write go after 10 s, whether or not the reader had finished importing. H26's script took 3 s to be enough for the long tasks to start. Each now waits for that.

**Left as it is.** `test_every_user_gets_the_serial_answer_after_a_fault_every_second` missed promise 4's 60 s once, under that load. Its limit is the promise's, so it needs the cores that CI gives it. H9's script had failed once at a load of 190. Its output was not kept, and it passed in both forms under this load.
