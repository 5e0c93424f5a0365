# Eased checks, tried again in their first form

| Check | In its first form | Outcome |
|---|---|---|
| `test_what_is_kept_is_insured_against_a_death` allowed no repeat | Failed 2 times of 6 | A cut's budget goes by the work since the last, and a failed graph does no more. That limit is lifted for such graphs, and the test has its first form again |
| Over 60% of a wide graph's values are never stored | 57.2% | It was 61.0% until bceb20b3 shortened units on workers of few slots, for small graphs' sake. That is a choice about speed, so it stays at 50% |
| The slow tasks beside it had no side effects | Four start twice | They are restarted as stragglers, which harmless tasks may be. So the first form was wrong |
| K3's large graph met a restart before it was saved | It fails, naming the disk | An unsaved graph may fail in a restart. So the first form asked for more than is promised |
| C5's tasks had side effects | Not run | The script needs a preemption, and such tasks are never ended on a healthy worker |
| Bugs' scripts with the default slots | 71 of the 79 whose ids begin with J6, J7 or J9 were run, and passed | The others have not been run so |

## Tests that varied

`dashboard/test_causes.py` passed four times on two cores, mostly beside five other clusters. A fifth run was cut off at 140 s. No new cause was found. The one that was guessed, pings that all come in the job's own turns, now has `test_sampled_causes.py`, of which three cases fail without the correction.

H12's script needs twelve cores, and was not run again.

The memory tests, `test_causes.py` and `test_fault_spell.py` each ask for four cores of their own. All passed once while they shared four, beside a bug's script. One run shows too little to take those marks off.

`test_other_jobs_have_the_slots` then failed once more in CI, blaming overhead. By reading, a look at pongs from before the other jobs began shows idle slots, and that time went to overhead. Now any slot that the job wanted counts as contested while others have runs assigned. That this was the cause is not proven.
