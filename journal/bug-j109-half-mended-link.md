# J109: a worker trusts a link that has mended only one way

**Found by:** An independent tester, when `tests/outside` saw workers given up without a lease of silence.

**How it showed.** With J105's fix, a scheduler with five machines was cut off for 30 to 33 s, by `nft` or by taking its port down. In three runs of four, two to four workers were given up after the network had returned, and a dataset was lost.

**Cause.** Each direction of a connection recovers at its own next retransmission. `Dialer._link_answers` takes anything heard on the old link for its recovery, and stops dialing. The scheduler's pings then keep `_watch` content, while the worker's replies wait: `ss` showed 17 to 22 s left on their timers. The leases run again as soon as one worker is heard.

**Open.** Nothing has been tried yet. A link should count as answering only while what we send is acknowledged.

**Test.** `tests/bugs/core/worker_trusts_a_half_mended_link.py`, expected to fail. A proxy stands in for the kernel's timers.
