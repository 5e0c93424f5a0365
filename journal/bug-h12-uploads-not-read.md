# H12: a saturated scheduler hardly read uploads

**Found by:** An independent tester.

**How it showed.** With 200 workers busy, and a quarter of a processor for the scheduler, one trivial task with an argument of 160 MB was still waiting after 75 s.

**Cause.** A link that had brought much was not read again until the core had caught up, which a saturated core need never do. Once that was mended, it was read once in each turn of the event loop. That is 256 kB for each step of the core, or 1 MB/s, and the argument went on to its worker as slowly.

**Fix.** Data that gives the core nothing to do is read in every turn (`Pacer`, in `net/stream/sessions.py`). After a long step, the next waits while bulk data is moving either way, for up to as long as that step took (`runtime/scheduler/turn_sharing.py`). The task now ends in 32 s. A wider window for arguments was tried first, and changed nothing in three runs, since the upload never ended.

**Test.** `tests/net/test_pacing.py`, `tests/scheduler/test_turn_sharing.py` and `tests/bugs/liveness/busy_scheduler_does_not_read_uploads.py`. That times 200 workers, so `make test-bugs` runs it by itself.

**Cost.** A saturated core has as little as a quarter of the time while bulk data moves.

**Later.** The script had crept up to 43 s, and once took over 76 s in CI. So the wait is now three times the step's length, which gave 22 s. Also allowing longer gaps between pieces gave 27 s, and was not kept. Each is one run.

It failed in CI once more, on a machine that was losing a sixth of its time. A worker asks for two pieces at once, so one that is slow to ask again looked finished, and got a round trip or two for each step. Now the core waits a whole step's time for the next piece of a blob that has over 8 MB left. Switching that on and off within one run gave 18 pieces a step against 4, or 24 a second against 13. The upload is also limited by the client's share of its processor, which we cannot help.
