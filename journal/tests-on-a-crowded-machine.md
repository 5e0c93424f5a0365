# Three tests that failed on a crowded machine

**The problem.** Two tests had each failed once beside other work, and their output was gone. Both were made to fail again by running four copies at once on three cores, beside six busy loops. So what follows is a cause of failure, and only probably that of the first ones. A third test was found by reading the expected failures for clocks. [H11's and H52's scripts](two-scripts-that-failed-together.md) did not fail.

| Test | Failed under load | After the change |
|---|---|---|
| `test_status_says_when_a_graph_cannot_be_insured` | 4 of 4 | 0 of 4 |
| T18's `store_to_own_target_plans_for_minutes.py` | 4 of 4 | 0 of 4 |
| H73's `test_a_submission_outlasts_a_write_that_hangs_for_under_six_seconds`, with three busy loops | 1 of 4 | 0 of 8 |

## A graph that could be insured after all

The test holds 500 values of 30 kB, whose copies are priced at 77 ms. That is too costly only while the graph's slot time is under 0.77 s. Slot time includes waiting for a processor. Replays of the scheduler's logs showed 0.25 s when calm, and 11 to 13 s under load, where the scheduler rightly took 10 to 14 cuts. So the product was right, and the test had a margin of three.

| Option | Verdict |
|---|---|
| More values | The ratio of cost to work stays the same |
| Larger values | Over 32 kB they are left out of a cut, which is another rule |
| Accept either outcome, by the measured time | A busy CI would seldom check the message |
| Raise the price in the test's scheduler | Chosen. The limit becomes 153 s, which two slots cannot reach in the test's 60 s. The simulator checks the usual price |

The simulated test at first failed too: its waiting task was restarted as a straggler after 5 s, and those seconds paid for the cut. It has `speculate=False`.

## A limit on planning that timed the whole call

T18's script allowed 20 s for a call that took 7 s when calm. Under load the alarm found the client waiting for its job, with the planning long over. The client uses 1.0 to 1.4 s of processor time, and the cluster 13 to 20 s.
One limit of 20 s on their sum was tried first, and was too near. Each now has its own. With the old bug put back, by searching the target for each chunk, the script fails after 5 s.

## An expected failure that passed

The scheduler's write hangs for 5.5 s, and a client gives up after 4 s. So a submission that is sent 1.5 s late succeeds, and a strict expected failure that passes fails CI. The test's submission was its process's first, with imports to make. It now has one before the fault. A stall of 1.5 s at that very moment would still do it.

## The other expected failures

All 44 were run, and each one's error was compared with its line in the known issues. Each failed for the stated reason. N193's would also have accepted a silent loss, and no longer does. Many entries list several cases, of which the test shows one.
