# Fair shares when an estimate was wrong

Slots go to whoever has had least slot time. A task is billed by its estimate when assigned, and by the
truth when it ends. So a few slow runs leave a debt, and its owner gets nothing until every rival has used
as much. [Chaos found](closing-audit.md#chaos-on-6e3db4d) a small graph that waited over a minute for a cold
import. Debts among one user's graphs were then forgiven after 10 s. This entry is about debts between users.

| Option | Outcome |
|---|---|
| Do not bill imports | Not built. It mends one cause, and a pause or a slow disk leaves the same debt |
| Forgive users too | Not built. It would pay to hide the length of one's tasks |
| A user with no slot for 10 s goes first, for two slots' worth each tick (1c4f304) | **Unfair.** A user of 30 s tasks is always in debt and idle between them. Its rival got 1.6% of 4 slots |
| ... from a budget of a tenth of the cluster (b94fb4d) | The rival got 53%. But the lesser debtors used up the budget, and the deepest waited 168 s |
| ... and debtors take turns (**chosen**) | It waited 16 to 18 s |

I believed each of the last three to be right when I wrote it. Testers found both flaws: the first with the
core under modelled workers, the second on real processes. Each now has a case in `tests/scheduler/test_debts.py`.

The wait is still not bounded. A debtor's long task can spend the budget for minutes, which is why promise 4
counts waiting for a turn as compute.

**Long tasks also got more than their share.** Billing one moved the front of the queue so far that it
erased the credit of those who were waiting. On 20 slots, tasks of 30 s against tasks of 0.1 s split the time
65 to 35. The front now moves by at most 0.2 s a message on that account, which gives 56 to 44. Repeated graphs of
forty 100 s tasks still take 64%: nothing is billed while a task runs, and an unmeasured graph looks cheap.
