# What is left of recording and undoing files

[The design](kernel-records-what-a-run-wrote.md) is built. It has never been through all of CI, and no independent tester has tried it.

## Tests

These passed on Python 3.11, with the image and cancelling merged:

- `test_undoing.py`, with its slow tests; the image's tests of turns, and of looks beside a module; N147's script; the manual's quick tests.
- 76 of the 80 quick tests of `test_left_files.py`, `test_begun_core.py`, `test_change_logs.py`, `test_undoing_programs.py` and `test_profiler.py`. The last four of the first file were stopped for time.

These failed when they last ran, on earlier code:

| Test | State |
|---|---|
| Four of `test_remote_writers.py` that wait for a frozen executor | Changed, and not run again |
| The scripts of T123 and N98 | Their marks are now kept. Not run again |
| The upgrade's `datasets-4-killed`; seed 419 of `test_begun_core.py` | Fixed, and not run again |
| The scripts of T156 and N129 | They timed out on a crowded machine. The cause is not known |
| `test_begun_files.py`'s death and restart; V104's script with `--folder-lock` | Each failed once on a crowded machine, and passed later. The cause is not known |
| About eight more scripts of `tests/bugs` | That run was stopped before it named them |

Nothing else has run on the merged code. On earlier code, 762 tests passed on Python 3.13, mostly of `tests/faults`, and `test_undoing_machines.py` passed.
Most of `tests/bugs`, and chaos, the outside checker, the simulator, the mutants, the upgrades, the safeguards and Dask's suites, have never run with it.

**Expect failures** where a test counts runs, or fails only once, by a file that its task writes. That file is now undone. Write it inside `unrecorded()`, or call `keep_files`.

## Targets that are missed or not shown

- The source is about 2,200 lines longer, where it was to be 1,500 shorter.
- The rules are a pure core whose log replays, but the main simulator does not drive them. Two seeded models do: `test_begun_core.py` and `test_change_logs.py`.
- Creating a small file took 3.3 and 4.0 ms, against 2.9 with the hooks. Measure both costs on a quiet machine: `python -m benchmarks own-files` takes several minutes, and has never run to its end.
- The prototype's catalogue has not run past its case `moves_inputs` on this code, and its fuzzer has run only 60 seeds, on earlier code. Neither has run on the hooks beside it, so "no byte is lost that survived" rests on right answers alone.
- Each executor has one more process, of about 6 MB.

## Programs that were right, and are not now

- They raise: see [the design's price](kernel-records-what-a-run-wrote.md#the-price).
