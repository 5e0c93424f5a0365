# H27: one late worker delays every large future

**Found by:** An independent tester.

**How it showed.** With two workers, one a second late, each link of a chain of 80 kB futures took 2 s.

**Cause.** Since the fix of K12, a result is not used until its second copy is confirmed, and the late worker was to take it.

**First fix.** A copy now goes to a prompt worker if there is one. Where all the others were late, the wait remained: the order and its confirmation must both cross a late link, and a value that was read before then could be lost with one death, which is K12.

Being on another machine still counts for more than being prompt. At first it did not, and an independent tester lost both copies with one machine (`late_machine_leaves_both_copies_on_one.py`).

**What was weighed.** These were thought through, and none was built.

| Option | Verdict |
|---|---|
| Do not wait for a late worker's copy | It brings K12 back exactly when the cluster is unwell. An overloaded scheduler calls every worker late |
| Let readers run at once, and hold back only the report | The client sends a call only once its inputs are reported, and an import is sealed. A loss would need a rollback across graphs, which does not exist |
| Upload the value to the scheduler instead | It only moves the limit on size, and loads the scheduler when it may be the cause |
| Have the holder order the copy and pass on its confirmation | It helps only if the link to the scheduler is late and those to peers are not, as in the test's script |

**Second fix.** Drains have since gained a place to save values when no worker is there: storage, or else the scheduler's disk. So a prompt holder whose taker is late now saves the value too (`stranding.save_meanwhile`), and whichever is confirmed first ends the wait. A death then restores it from its pack.
That is the third option, with its two faults answered. The limit on size is the one at which saving stops being quicker, 50 MB for each second of lateness. And if the scheduler is the cause, the holder is late too, and nothing is saved.

The script's 30 additions took 3.6 s on a crowded machine, where each link had taken 2 s.

**Test.** `tests/sim/test_insurance.py`, which also kills the holder before the copy is made, and `tests/bugs/liveness/one_late_worker_slows_every_future.py`.

**Cost.** Such a pack stays for as long as its graph, and counts against the half of `--drain-space` that is not kept for a drain's irreplaceable values. Once that half is full, or on a cluster with neither a state nor storage, values wait as before.

**Still open** in those two cases. With `--no-state`, and with `--drain-space=100kB`, the script's additions took 64.5 and 64.3 s. `test_nor_does_it_wait_where_nothing_can_be_saved` is the expected failure.
With nowhere to save, only the first table's options are left. Deleting such a pack once the late copy is confirmed would keep the space from filling. That was not built, since a drain may have come to rely on the same pack.
