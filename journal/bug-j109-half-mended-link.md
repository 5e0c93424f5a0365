# J109: a worker trusts a link that has mended only one way

**Found by:** An independent tester, when `tests/outside` saw workers given up without a lease of silence.

**How it showed.** With J105's fix, a scheduler with five machines was cut off for 30 to 33 s, by `nft` or by taking its port down. In three runs of four, two to four workers were given up after the network had returned, and a dataset was lost.

**Cause.** Each direction of a connection recovers at its own next retransmission. `Dialer._link_answers` takes anything heard on the old link for its recovery, and stops dialing. The scheduler's pings then keep `_watch` content, while the worker's replies wait: `ss` showed 17 to 22 s left on their timers. The leases run again as soon as one worker is heard.

**Fix.** A link answers only if the scheduler replies to what we send, and our kernel is not waiting to resend. That holds for clients too. Part of a frame stands in for a reply, which may be queued behind it: a new link would begin that frame again, for ever. A doubted link that answers has one tick to do so again, since its answer may date from before the cut.

The scheduler made the same mistake. It reassured anybody who was in the middle of a frame, even if no more of it came. Now it does so only while bytes arrive, or while it is itself not reading.

**Cost.** A client that only listens sends a beat every other second. An upload of which nothing arrives for 4 s begins its frame again on a new link.

**Test.** `tests/bugs/core/worker_trusts_a_half_mended_link.py`, where a proxy stands in for the kernel's timers, and `test_a_link_on_which_we_hear_but_go_unheard_is_replaced`.
