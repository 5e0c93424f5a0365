# K14: refusals in a crowd, needless isolation, and failover with a short lease

**Found by:** The developers, in [the rehearsal for a thousand](rehearsing-a-thousand.md) and [the third audit](audit-of-the-third-round.md).

**How it showed.** With a lease of 4 s, and a proxy standing for a name that follows the scheduler, a standby's takeover of a frozen scheduler gave `GraphLost`. With the default lease the graph survived.

The other two parts were not reproduced, nor tried, since they showed only with hundreds of machines: submissions refused while workers join with TLS, and healthy workers isolated. They have no test.

**Cause.** Workers and clients wait 10 s in a handshake with the frozen scheduler, and give up early only if the cluster file has another address. Meanwhile the new scheduler's lease runs out. Isolated workers were probably too busy to answer a knock.

**Fix.** The failover is fixed. With a short lease, a long attempt is watched by short ones to the same address, and is given up once one of them meets a later epoch (`net/stream/dialer.py`). That costs a handshake every fifth of a lease, only while an attempt hangs. The other two parts are open.

**Test.** `test_graphs_survive_a_failover_by_name[4.0]`, in `tests/bugs/test_admitted_waits.py`.
