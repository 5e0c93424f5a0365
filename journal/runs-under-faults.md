# The long chaos runs and soaks, commit by commit

These notes are not kept current. [Later runs](tables-of-one-machine.md#the-checks-of-the-promises) go up to e273d4d.

All from one 32-core machine that was shared with other heavy work.

| `make chaos` | Commit | Minutes | Faults | Graphs | Worst recovery | Verdict |
|---|---|---|---|---|---|---|
| Seed 1 | f78318f | 30 | 689 | 31,908 | 21.4 s | **Failed** promises 2 and 3 |
| Seed 1 | f74e048 | 30 | 710 | 27,038 | 22.2 s | Passed |
| Seed 3 | d714d8f | 15 | 376 | 13,405 | 21.3 s | Passed |
| Seed 48213 | 3a4ac5b | 30 | 700 | 27,466 | 22.4 s | Passed |
| Seed 77413 | 4b03d63 | 30 | 694 | 23,988 | 33.4 s | Passed |
| Seed 33405 | 6e3db4d | 30 | 665 | 24,359 | 72.0 s | **Failed** promise 4 |
| Seed 20370 | a98c338 | 30 | 665 | 24,984 | 23.5 s | Passed, before the fix for that |
| Seed 33405 | c116ade | 30 | 610 | 28,677 | 21.9 s | Passed, after it |
| Seed 40417 | 4ff5008 | 30 | 701 | 24,955 | 22.0 s | Passed |
| Seed 40961, through the switchboard | 4ff5008 | 30 | 666 | 25,912 | 25.3 s | Passed |
| Seed 41777 | a3b210d | 30 | 730 | 29,515 | 20.6 s | Passed |
| Seed 50519 | 31c8f57 | 30 | 694 | 25,210 | 22.5 s | Passed |
| Seed 52361, through the switchboard | df89011 | 30 | 716 | 28,790 | 22.8 s | Passed |
| Seed 60613 | d0ee03c | 30 | 673 | 29,827 | 27.3 s | Passed |

The first run had no wrong answer and nothing stuck. Three stale reports changed where tasks were
placed, and one error blamed an `at_most_once` task for a kill from outside. Both flaws were mended
before the same seed was run again: see [the closing audit](closing-audit.md). *Worst
recovery* is the longest that a graph stayed open after the last fault, and in most runs includes
17.4 s of its own compute.

**Seed 33405 broke promise 4.** No answer was wrong and no slot idled, but one small graph ended 72 s after
the last fault. Its reruns on new workers had been slow, and fair sharing made it
[wait over a minute](closing-audit.md#chaos-on-6e3db4d) behind its user's 50 other graphs.
Since 4c84617, a graph that has had no slot for 10 s is forgiven that debt (`tests/scheduler/test_debts.py`).
The seed was then run once more, and passed. A debt to other users stands, but debtors
[share up to a tenth of the cluster](debts.md) meanwhile.

The runs above had no graph of more than 40,000 tasks. Every run now also has two clients that submit
only graphs of 100,000, with random tasks, writes and persisted values, judged by the same rules.
In one run of CI's size, 17 of these were answered, 5 of them across a fault. None was wrong, and the
slowest ended 13 s after the last fault.

`make soak` passed 1,000,001,245 transitions in 220,304 runs on d0ee03c, reaching every move in the
tables and every counted rare path (`benchmarks/results/soak.txt`). On earlier commits it found
three real flaws, each since mended: [a hang](steady-deaths.md),
[a value written off over the scheduler's own stalls](simulator.md), and
[a slot left idle](closing-audit.md). Three failures of an earlier soak were
[flaws in checks](changed-checks.md). One did show that a graph can fail over a changed persisted
value which its readers never got to see; that is not yet mended.

The simulator catches the 76 bugs that `make mutants` [seeds into the cores](seeded-bugs.md),
but it was tuned on them, so that says little about the next bug. Of twelve that a tester planted
unseen, in the cores and outside them, [nine survived at first](blind-spots.md).
