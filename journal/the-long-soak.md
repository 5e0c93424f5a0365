# What a soak of 300 million transitions found

CI's soak of 30 million had long passed. We swept about 43,000 seeds, going on past each failure. Each of these is now in `tests/sim/test_old_seeds.py`.

| Seed | Fault | Fix |
|---|---|---|
| 38863 | **A wrong input.** A task that imported a persisted value was assigned. Later in that step its source began again, since its only worker with those libraries had died. Orders were completed at the end of the step, so this one named no holder, which means `None` | An order with imports is completed at once, and the core asserts that each exists |
| 20565 | **The scheduler stopped,** forecasting the room of a graph with no edges and a task that was no output | A value with no readers counts as kept |
| 20278 | A slot idled beside roots of 4.7 s. Parting a family was priced at four roots' own time | At most 0.3 s of each counts |
| 29918, 134 | A slot idled beside ready tasks. Two loads of a unit had ended unreported, and seemed to fill both slots while their reader ran long | A pong lists a long run's batch, which then counts as one. Counting only that run's inputs missed the second seed |
| -42484 | A worker was called unsteady for longer than its time, since ticks are not counted just after a restart | A restart forgets pauses |
| -11448, 40196, 16461, -21044 | The simulator's own checks | [Each is listed](changed-checks.md) |

No real run had shown any of these.

With those fixes, cec01945 passed 300 million transitions from seed 0, in 49,628 runs. Since then the count of unreported runs has moved into policy's own state. Seed -919531, beyond those, [still fails](closing-check.md), by what a tester judged to be a gap in a check.

## Missing mounts and small disks

The soak now has workers that lack a mount for a while. Spill disks of 0.2 to 3 times a worker's memory were tried as well, and are not in it yet. Five runs failed. In four a full worker idled, which the check of idle slots does not allow for. In one, workers went to and fro between full and active, and an exchange had not ended 68 s after the last fault. That is a lead, and has not been shown on real processes.
