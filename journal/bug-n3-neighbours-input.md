# N3: another analyst's input fails a small task as out of memory

**Found by:** An independent tester.

**How it showed.** On a worker of 1 GB, one analyst's task held 0.8 GB of inputs. Another's, which needed 0.2 GB, was killed three times and failed. Four tasks that each fitted alone did the same.

**Cause.** Inputs in use cannot be spilled and count as no executor's, so the largest executor is killed (`core/worker/memory.py`). `safety/reports.py` counts that against its task, although that would fit alone. This was read from the code, and fits the trigger.

**Fix.** Not yet fixed, and no fix has been tried.

**Test.** `tests/bugs/isolation/neighbours_input_fails_small_task.py`, expected to fail.
