# H12: a saturated scheduler hardly read uploads

**Found by:** An independent tester.

**How it showed.** With 200 workers busy, and a quarter of a processor for the scheduler, one trivial task with an argument of 160 MB was still waiting after 75 s.

**Cause.** A link that had brought much was not read again until the core had caught up, which a saturated core need never do. It also queued behind every busy worker's link.

**Fix.** Data that gives the core nothing to do has a queue of its own, and is read in every turn. Other links are resumed, a few at a time, whenever the core has got through what was waiting before (`Pacer`, in `net/stream/sessions.py`).

**Still open.** The upload now took under 10 s, but the task ended only after 56 s, against 64 s before on the same machine. That is too near the limit to call fixed. An argument goes on to its worker one megabyte for each round trip, and a saturated scheduler makes those long. A wider window would delay pings on slow links, and was not tried.

**Test.** `tests/net/test_pacing.py` and `tests/bugs/liveness/busy_scheduler_does_not_read_uploads.py`, which may still fail.

**Cost.** A saturated scheduler spends some of each turn on uploads.
