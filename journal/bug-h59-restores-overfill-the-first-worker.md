# H59: the first worker after a drain read every pack at once

**Found by:** An independent tester.

**How it showed.** A drain saved 24 futures of 50 MB in 24 packs. A worker of 300 MB reached 750 MB, and a stand-in for its container killed it, and each of its replacements.

**Cause.** Up to 64 reads began together. A worker holds fetches back only while a spill is under way, and nothing had yet arrived to spill.

**Fix.** Reads of packs that are under way may take a quarter of the memory limit, and one is always allowed (`core/worker/fetching.py`). Copies from peers are not limited so, since a slow peer would then hold up another's drain.

**Test.** `tests/bugs/core/restores_overfill_the_first_worker.py`.

**Cost.** Large values are restored fewer at a time, so a read that hangs holds up others until it times out.
