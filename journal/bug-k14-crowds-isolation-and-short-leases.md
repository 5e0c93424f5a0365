# K14: refusals in a crowd, needless isolation, and failover with a short lease

**Found by:** The developers, in [the rehearsal for a thousand](rehearsing-a-thousand.md) and [the third audit](audit-of-the-third-round.md).

**How it showed.** With a lease of 4 s, and a proxy standing for a name that follows the scheduler, a standby's takeover of a frozen scheduler gave `GraphLost`.

While 1,000 stand-ins for workers dialed a scheduler with TLS, a new client's first submission took 3.9 s. It was refused if the scheduler shared its core with four busy processes. A client that was already connected was not held up.

**Cause.** Workers and clients wait 10 s in a handshake with the frozen scheduler, and give up early only if the cluster file has another address. Meanwhile the new scheduler's lease runs out.

Handshakes were taken in order of arrival, so a client, which has 4 s, waited behind all the workers, which have for ever.

**Fix.** With a short lease, a long attempt is watched by short ones to the same address, and is given up once one of them meets a later epoch (`net/stream/dialer.py`).

A client says what it is in the first bytes of TLS, as the server's name, and has a queue of its own in the scheduler and the multiplexer (`net/acceptor.py`). That submission now takes 0.3 s, and 2.0 s on the shared core. Workers that use the administrator's file count as clients.

**Needless isolation.** Healthy workers were sometimes isolated on hundreds of machines, probably for being too busy to answer a knock in 3 s. To reproduce that, 24 workers rechunked on two cores beside 16 busy processes, for over a minute. Workers turned late and silent, but none was isolated. One cause was found later, and shown on six simulated machines and four real workers: a worker stalls for 3 to 4 s just as its links are tried. Its peers' tries time out, and it is answering again by the time that they are reported, so they all count. It was isolated for some seconds. Failed tries of a worker that has just been silent no longer count (`policy/links.py`), so a really bad link to one that keeps stalling is found later. Whether that is all that happened on the large clusters is not known. A longer patience would also slow the finding of links that are really bad, and was not tried blind.

The second cause came from the scheduler's log of a calm night on 100 machines, in which three workers were isolated and 537 values given up. They were the most wanted holders. Each answered every ping
at once, and was sending 100 to 200 MB/s to between 35 and 90 peers. On so full a link a new connection often took over 3 s, so tries of it failed, and the failed fetches brought more tries. Now a failed try
does not count if its target has lately sent 2 MB/s directly. Feeding that night's 42,634 joins, pongs and flows to a fresh core isolates the same number, three, before this change, and none after it.
So a worker that only some peers can reach, or that cannot dial out, is found only while those links are quiet. Tries at joining usually are.

**Test.** `test_graphs_survive_a_failover_by_name[4.0]` and `test_a_client_overtakes_workers_that_dialed_first`. `test_a_worker_that_stalls_once_is_not_isolated`, in `tests/sim/test_busy_clusters.py`, shows the stall. No test shows anything beyond that.

**Cost.** A handshake every fifth of a lease, only while an attempt hangs. Somebody on the network can tell clients' connections from workers'.

## A jam on real workers

Not counting failed tries in a jam had only a simulated test. So 80 workers of one slot rechunked 1.3 GB, all to all. Each had a network namespace, as in `benchmarks/commands/bad_links.py`, and a link that `tbf` held to 200 Mbit/s. They shared five cores, and the scheduler and client had a sixth. *Cold* links lose a pair's first packets for 1 to 3 s. Every answer was right.

| Links | Failed tries in a jam | Seconds | Isolations | Links called slow |
|---|---|---|---|---|
| Cold | Count | 74, 48 | 146, 37 | 33, 9 |
| Cold | Do not, as today | 52 | 10 | 10 |
| Sound | Count | 53 | 45 | 9 |
| Sound | Do not, as today | 80 | 75 | 21 |

In the three runs that counted them, all 6,002 failed tries came in a jam, so the fix covers those. **But healthy workers are still isolated, and the runs vary too much to show a gain.** Some links are called slow. The other isolations are probably for lateness: that run passed over late workers 752 times. These workers were short of processor, which the 896 may not have been.

With 200 workers on six cores the scheduler, which shared them, stopped answering. With 100 on links of 10 Mbit/s, and without the fix, the rechunk had not ended after 200 s.

`speeds._laggards` blamed the end with more partners, and never compared its rate with the others'. In a jam a link is now slow only if it carries under a quarter of the median: see `test_in_a_jam_a_link_is_slow_only_beside_the_others`.

With that, one run of each kind gave 2 isolations in 35 s on sound links, and 7 in 37 s on cold ones. Seven of those nine were called slow, so it stayed open. The script was written anew, so these compare only roughly with the table. The likely cause is that a jam needs 32 machines to be blamed at once.

## A jam on any cluster, and its first second

That guess was then tried. 24 workers with links of 50 Mbit/s rechunked 800 MB, on three or four busy cores. Only a cluster's first rechunk counts, since a new scheduler still assumes that links are quick. Every answer had the expected mean.

| Rule | Runs | Links called slow | Isolations | Seconds |
|---|---|---|---|---|
| A jam needs 32 machines | 1 | 21 | 8 | 22.8 |
| Or more ends of links than could ever be done without, which is a third | 3 | 0, 0, 1 | 0, 0, 1 | 15.5, 11.5, 21.4 |
| And no verdict while others are still being accused | 3 | 0, 0, 0 | 0, 0, 0 | 17.1, 17.0, 12.1 |

A replay explained the one that the second rule left. The first machine to begin fetching was accused at once and condemned after 0.7 s, and the jam was seen 0.1 s later. Others had been accused all the while, at the same rate. So each new accusation outside a jam now restarts the wait of the rest.
A trickle whose two ends are equally suspect counts once towards a jam, or a few slow links could pass for one.

48 workers with links of 200 Mbit/s, on three cores, had no link called slow either. Five were isolated, each for falling silent twice for want of a processor. That rule is for workers that keep pausing, and is unchanged. The runs of 80 workers and of hundreds of machines were not repeated.

**Test.** `test_in_a_jam_a_link_is_slow_only_beside_the_others` and `test_the_first_to_meet_a_jam_is_not_taken_for_slow`.

**Cost.** Links that turn slow within 0.6 s of each other are found together, with the last.
