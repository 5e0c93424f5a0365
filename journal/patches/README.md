# Patches that were not chosen

| Patch | Applies to | Why it was left |
|---|---|---|
| `mypyc.patch`, `compile_core.sh` | f2495060 | The core replays 1.3 to 1.6 times as fast, but takes six minutes to build, and a wrong type stops the scheduler |
| `refills.patch` | f2495060 | Later refills took the stencil from 106 to 101 µs a task, and gained nothing under faults |
| `partners.patch` | 7abdcca2 | [No quicker](../the-stencil-on-a-thousand-workers.md) than the price on thefts alone, which it includes |
| `prompting.patch` | 11e40db6, with side slots | A night's first small graph took 1.0 s for 2.9, in one run. No test has met it |
