# J25: one death failed a job that read persisted data

**Found by:** An independent tester.

**How it showed.** An analyst persisted unseeded data, submitted a detached job on it and left. One worker died, and the job failed: an input had come out differently.

**Cause.** Once the data had no handle, both copies of a chunk were dropped as soon as the job had first read it. Recovery then needed it again.

**Fix.** A claim that ends becomes a *hold* (`safety/imports.py`), until the reader's own results are safe: copied, saved, or collected. Holds are given up first when a worker is full or the user is over a cap.

An independent tester found that a loop of persists then kept every step while one chunk lagged. So in a persisted graph, a hold ends once the outputs that were made from it have their copies (`loop_of_persists_keeps_every_step.py`). Not if any of its own values has two readers, since a rollback could then undo those outputs (`safe_output_is_rolled_back_without_its_input.py`).

**Test.** `tests/sim/test_insurance.py`, and `tests/bugs/core/one_death_fails_a_job_on_persisted_data.py`.

**Cost.** Persisted data with no variable is freed at the end of the graph that reads it, and not piece by piece.
