"""Every number that steers the scheduler, with its reason. Times are microseconds unless named.

None of them can make an answer wrong. Those that the simulator varies are ``SchedulerSettings``.
"""

from typing import Final

# Failure.

TICKS_PER_LEASE: Final = 15
DRAIN_SECONDS: Final = 1.0
"""Between orders to copy or save what draining workers hold, at most. A lease may be far longer."""
REFUGE_SECONDS: Final = 2.0
"""Into a drain. The refuge then takes what is irreplaceable, if workers and storage have not."""

PACK_BYTES: Final = 64 << 20
"""Of a drain's packs. Storage or the relay takes about a second for as much."""

GRAPHS_PER_SLICE: Final = 100
"""That one step tends, or hands over. Each takes up to a tenth of a millisecond."""

SILENT_TICKS: Final = 3
"""Unanswered pings before a worker's data is no longer relied on. Fewer happen on a busy host."""
PINNED_TASKS: Final = 200
"""A smaller graph loses next to nothing if each of its tasks queues for its resources."""

PATIENT_TICKS: Final = 10
"""How long a graph may lack room or a worker before it fails, or a detached job retry a copy."""
RETURN_LEASES: Final = 2
# A worker that was given up for its silence may still bring back values. See ``reinstating``.
ABSENCE_TICKS: Final = 40 * TICKS_PER_LEASE
"""For so long, a task that fits only a worker that has gone waits for another like it."""
ARRIVAL_SECONDS: Final = 1.5
"""After a restart, work goes on once no worker has come for so long. They dial twice a second."""
MAX_STRIKES: Final = 3
"""Crashes before a task is blamed, and failed fetches before a living holder's copy is."""
RECEIPT_BYTES: Final = 1 << 16
"""A task that wrote files and returned no more has that kept, in place of being undone."""
PRECIOUS_STRIKES: Final = 9
"""Failed fetches before the last copy of what may not come back the same is given up."""
PRECIOUS_LEASES: Final = 4
"""Or fewer, over this long. A fetch is given more time after each failure, up to as much."""
MAX_MISMATCHES: Final = 8
"""A value is pinned and copied at its first mismatch, so each further one needs a double loss."""

# What things cost.

TASK_MICROS: Final = 20
"""What a task costs its worker besides the user's function."""
MESSAGE_MICROS: Final = 1000
"""What a message is billed at. No block is made smaller than this just to share work out."""
ORDER_MICROS_PER_SLOT: Final = 30
"""An order that could be done without also takes the scheduler's time, which is every slot's."""
NETWORK_RATE: Final = 200
"""Bytes a microsecond between machines, with encryption, taken on the low side."""
ASSUMED_BYTES: Final = 64 << 20
"""In pricing a move, that rate weighs as much as this many bytes of measured fetches."""
SLOWEST_RATE: Final = 10
"""A fetch that is slower than this met a fault, and says no more than that about the network."""
LOCAL_RATE: Final = 2000
"""The rate within a machine."""
SAVING_RATE: Final = 50
"""The rate at which a pack is written, through the relay if need be, and synced."""
MOVE_COST: Final = 2
"""Moving a task costs its inputs' transfer twice: the holder spends its link on it as well."""
CROWDED_LINK: Final = 8
"""While exchanges are merged, a fetch shares both its links with about so many others."""
VALUE_BYTES: Final = 512
"""What it costs to hold or move any value, besides its size."""
BULKY_BYTES: Final = 32 << 10
"""From this size, moving a value costs more than asking for it does."""
QUICK_MICROS: Final = 500
"""Choosing a worker for a task as quick as this costs more than it could save."""

# Blocks.

WINDOW_MICROS: Final = 40_000
"""Work assigned ahead to each slot: enough to hide a round trip to a busy scheduler."""
WINDOW_MICROS_PER_SLOT: Final = 1000
"""In a large cluster the window grows, so that refills come no faster than 2,000 a second."""
WINDOW_SLOTS: Final = 1000
"""Past this many it grows only with the workers, since each is refilled for all its slots."""
WINDOWS_PER_BACKLOG: Final = 8
"""And with the work that could start, until that makes only so many windows."""
LONGEST_WINDOW_MICROS: Final = 4_000_000
"""A new graph that is too large to be prompt may wait half of this for a worker with room."""
CLUSTER_RUNS: Final = 20_000
"""Unfinished assignments in all. They bound how many reports can queue at the scheduler."""
PROMPT_CLUSTER_RUNS: Final = 3000
"""The same while small graphs come among large ones, since their reports wait in that queue."""
FLOOD_RATE: Final = 30_000
"""Finishes a second, below which no such queue forms. Few runs would then only idle the slots."""
SIZING_SECONDS: Final = 0.25
"""Between looks at that rate. A flood can delay small graphs for so long."""
RUNS_PER_SLOT: Final = range(32, 1025)
"""A slot's part of those. Below this, messages dominate; above it, nothing more is gained."""
BLOCK_INPUTS: Final = 100_000
"""A block ends once its widest tasks have so many inputs, all of which its message must name."""
BLOCK_MEMORY_SHARE: Final = 1 / 16
"""Of a worker's memory, for one block's roots. Their readers may be unable to follow them."""
UNMEASURED_ROOTS: Final = 4
"""For each slot: tasks of kinds that have not been timed, in a block that starts from roots."""
CHAIN_OVERRUN: Final = 12
"""Tasks by which a block may pass its window, so that a large value is read where it is made."""
CHAIN_MICROS: Final = 1_000_000
"""Not in a block longer than this, beside which storing a value costs little."""
UNIT_MICROS: Final = 400_000
"""The most work for a unit: several large chunks' worth."""
SLOT_WAIT_MICROS: Final = 65_000
"""Units are so short that one of a worker's slots comes free this often, for a small graph."""
UNITS_PER_SLOT: Final = 4
"""Units shrink so that the work which could start makes this many, or some slots would end late."""
UNITS_PER_WINDOW: Final = 3
"""For each slot. A window is refilled when half empty, and the unit that is running counts."""
UNIT_RUNS_PER_SLOT: Final = 256
"""While units are formed. Fewer tasks of a few milliseconds would not fill that window."""
BUSY_SLOTS: Final = 100
"""In a cluster this large that has a backlog, even large values are reported late."""
PACE_SECONDS: Final = 0.025
"""There, reports gather for so long between steps. Each step costs as much as a hundred tasks."""
PACED_RATE: Final = 2000
"""Finishes a second, from which steps are paced for small values too, if tasks are far longer."""
REPORT_SECONDS: Final = 4e-4
"""And each worker waits so long for every worker between its reports, so 2,500 come a second."""
GRAPHS_PER_STEP: Final = 5
"""Of those whose reports can wait. Sixty then each have a turn within a unit's time."""
GATHERED_TASKS: Final = 1200
"""Reports on half as many wait no longer. More would save little, and make a step long."""
PROMPT_TASKS: Final = 64
"""A graph with no more that are ready does not wait behind other graphs' long queues."""
MERGE_MICROS_PER_SPLIT: Final = 200
"""The window for merges. Each group of them reads every split once, in a tenth of this time."""
READ_MICROS: Final = 20
"""For a holder to read some merges' part of one split."""

SHARED_READ_BYTES: Final = 32 << 10
"""A longer read is no cheaper for each byte."""

MERGE_BYTES: Final = 256 << 20
"""For one graph's merges on a worker. That keeps its link busy for most of a second."""
MERGE_BYTES_PER_SPLIT: Final = 128 << 10
"""Or this, so that merges share reads that are long enough."""
MERGE_BYTES_PER_HOLDER: Final = 8 << 20
"""Or this, so that requests are large enough, though half are assigned at a time."""
MERGE_MEMORY_SHARE: Final = 1 / 8
"""Of a worker's memory, for the inputs of merges that are assigned past its usual window."""
MEMORY_SECONDS: Final = 120.0
"""How long a small graph, a death or a slow fetch is taken as a sign that more will come."""

# Affinity and balance.

HOT_READERS: Final = 8
"""A value with this many readers will be wanted in many places, so it draws no task to itself."""
SPREAD_BYTES: Final = 1 << 20
"""A hot value this large is passed from copy to copy, or its holder's link would be the limit."""
PLAN_BONUS: Final = 0.1
"""The share of a task's time that may go on moving its inputs to where the plan wants it."""
STREAMING_PEAK: Final = 64
"""If a serial run holds no more values than this, each worker can afford to hold as many."""
ROOT_BYTES_PER_SLOT: Final = 128 << 20
"""Past this much held data, or a dozen roots' worth, roots may not run far ahead."""
AHEAD_MEMORY_SHARE: Final = 1 / 8
"""Or past this much of the workers' memory. Twice as much may then be held, and a lead of half."""
FAMILY: Final = 8
"""The most roots that usually share a reader. It is the shortest stretch, and each slot's lead."""
PARTING_MICROS: Final = 300_000
"""The most of a root's own time that counts against parting it from those. Long ones idle slots."""
BALANCE_SECONDS: Final = 0.01
"""Between looks for queues to even out. A task that will start within two is left alone."""
STAND_ASIDE_SECONDS: Final = 2.0
"""For so long, a worker that has handed tasks back is served after the others."""
THEFT_COST_RATIO: Final = 6
"""A task whose move takes this many times its run would relieve its worker too little to pay."""
VICTIMS_TRIED: Final = 4
"""Queues that a thief looks at. More would make each idle worker cost as much as the cluster."""
STRANGERS: Final = 256
"""Among so many workers, a thief and those that it must fetch from have seldom been connected."""
MEETING_MICROS: Final = 1_000_000
"""For it to connect to those, and for the readers of its results to connect to it."""
VAIN_THEFTS: Final = 8
"""From one graph in a paced step. Later thieves would fail too, each at the cost of an order."""

# Links between workers.

BLIND_TICKS: Final = 4 * TICKS_PER_LEASE
"""Before a worker that could not see some data is tried again, which costs a few quick failures."""
MOST_BLIND_MACHINES: Final = 3
"""If more than these cannot see one task's data, it is taken to be missing."""

LINKS_PER_ROUND: Final = 3
"""Peers that a worker tries, and is tried by. With no more machines than this, none is tried."""
LINK_WEIGHT: Final = 0.25
"""Of the latest try, in the share that fail. So one round can condemn a worker."""
BAD_LINKS: Final = 0.5
"""A worker is isolated once this share of the tries fail, to it or from it."""
HOPELESS_LINKS: Final = 0.8
"""At this share, which takes a second round, its large values may be made again elsewhere."""
SOUND_LINKS: Final = 0.25
"""It is used again below this share. Above it, any worker is tried again soon."""
DOUBTED_LINK_TICKS: Final = 5
"""Between such rounds: long enough for a try to time out, and be reported."""
TRUSTED_LINK_TICKS: Final = 120
"""Between other rounds. They find the faults that fetches of small values hide, by hedging."""
ROUNDS_PER_TICK: Final = 256
"""More would stall the scheduler when a whole cluster joins."""
ISOLATED_SHARE: Final = 1 / 3
"""The most workers to do without."""
SLOW_LINK_RATIO: Final = 4
"""A link is not slow unless the cluster's fetches are so many times quicker."""
SLOW_DISK_LAG: Final = 2.0
"""A spill disk that is so many seconds behind is slow."""
SLOW_DISK_LEASES: Final = 8
"""Its worker is tried again after so many."""
FLOW_SECONDS: Final = 0.1
"""Between looks at what workers have been carrying."""
FLOW_LIFE: Final = 1.3
"""A worker's flow counts for this many times its own length. By then the next has come."""
ACCUSED_SECONDS: Final = 0.6
"""For so long a link must seem slow, and in new flows too. One stall can show in one flow."""
JAM_MACHINES: Final = 32
"""If trickles are put down to so many at once, some sound ones will seem sick by chance."""
JAM_SECONDS_PER_WORKER: Final = 0.015
"""A verdict then takes so much longer, since it makes every worker drop its merges' fetches."""
CONTROL_FLOWS: Final = 3
"""A trickle shows in the second flow after its fetch has begun, and the first may be whole."""

TRIAL_SECONDS: Final = 3.0
"""Ballast that has not been seen to trickle by then has passed."""
BALLAST_SECONDS: Final = 30.0
"""Between a machine's rounds of ballast, unless it has only just been found slow."""
UNSTEADY_RATE: Final = 1e6
"""Bytes a second that a worker which keeps pausing is counted on for."""

# Cuts.

LOSS_INTERVAL: Final = 200
"""Until deaths show otherwise, one is expected every so many ``checkpoint_seconds``."""
WAVE_TICKS: Final = 1.5
"""Workers that fall silent together are given up at one tick or the next."""
WORKERS_PER_LOSS: Final = 100
"""And it is expected to take one worker in this many."""
LOOK_SECONDS: Final = 0.04
"""For each graph, between looks at whether a cut is due. A look takes about a millisecond."""
LOOK_VALUES: Final = 4000
"""At a larger frontier than this, looks take longer in proportion, and so are rarer."""
LOOKS_PER_STEP: Final = 4
"""While steps are paced. Any that are left over call for another step at once."""
CUT_SHARE: Final = 0.1
"""The most of a graph's time that cuts may cost while nobody dies."""
STORMY_CUT_SHARE: Final = 0.6
"""The same when a worker dies every few seconds."""
CUT_MEMORY_SHARE: Final = 0.25
"""The most of the workers' memory for the newest cuts. Spilling starts at 0.6."""
REPAIR_SHARE: Final = 0.15
"""Splits are backed up once making good its deaths takes this much of a graph's time."""
BACKUP_MEMORY_SHARE: Final = 1 / 32
"""Of a worker's memory, for backups of its splits that are on their way. More holds up merges."""
OLD_CUT_BYTES_PER_SLOT: Final = 32 << 20
"""For older cuts, which matter only when a wave takes a value and all its backups."""
WAVE_WORKERS: Final = 32
"""With this many workers, a wave is sure to take some worker and its buddy: use two buddies."""
BUDDIES: Final = 6
"""Cuts go round this many buddies, so that no three deaths cost a worker its whole history."""
SUMMARY_MICROS: Final = 200_000
"""A value that is quicker to remake than this is not worth keeping once it has been read."""
SUMMARY_RATIO: Final = 50
"""Nor is one that takes less than so many times as long to remake as to move."""
SUMMARY_MEMORY_SHARE: Final = 1 / 32
"""Of the workers' memory, for those that are."""
WIDESPREAD: Final = 2
"""A value that so many workers have copied to read it is as good as safe."""
LINEAGE_DEPTH: Final = 16
"""A value that lies further than this from any that is safe is not cheap to remake."""

# Room.

ROOM_MEMORY_SHARE: Final = 0.4
"""Of the workers' memory, for graphs' values. Spilling starts at 0.6, which includes executors."""
ROOM_DISK_SHARE: Final = 0.7
"""The same of their spill disks. Values are never spread quite evenly."""
SLIGHT_ROOM_SHARE: Final = 0.01
"""Of all that room. A graph that needs no more never waits for it."""
AWAITED_ROOM_SHARE: Final = 0.25
"""If graphs that have stopped growing hold this much of it, their end is worth waiting for."""
ROOM_SECONDS: Final = 0.1
"""Between looks at what graphs need. Loading fills only a few hundredths of memory meanwhile."""

# Sharing.

HEAD_START_MICROS: Final = 200_000
"""For each slot: what a newcomer may use before it takes turns. A small graph needs less."""
SEAT_SECONDS: Final = 0.02
"""For so long a graph keeps slots that it has left. Its next tasks may wait for a peer's block."""
IDLE_SEAT_SECONDS: Final = 0.5
"""After a block, it may for so long keep slots that its runs leave idle, as when they fetch."""
SEAT_RATIO: Final = 4
"""It keeps them only from tasks that are so many times longer than its own."""
LINEUP_FROM: Final = 2000
"""Graphs times slots. With fewer, ranking every graph for every worker costs little."""
OFFERS: Final = 4
"""Graphs from the lineup that a worker is offered at a time."""
WIDENING_SECONDS: Final = 0.05
"""Workers idle for so long before twice as many of a backlog's graphs are offered."""
STOPGAPS: Final = 2
"""The largest graphs, offered after those. During merges, the first in line wait for links."""
CUT_WORTHY_SECONDS: Final = 10.0
"""With less work than this for each, a crew is left up to a machine short. Shares are over 30 s."""
PILE_SHARE: Final = 0.1
"""Of a worker's memory. Past it a graph that piles up moves on, or its end would wait for a few."""
PILE_OVER_MEAN: Final = 1.5
"""Unless it has piled up everywhere. Then a worker may have this much of an even part."""
LOCAL_SHARE: Final = 0.2
"""Of a worker's memory. An exchange that is no larger may stay on one worker, and move nothing."""
SPLIT_BYTES: Final = 512 << 20
"""A larger one is spread evenly, but no thinner than this. A link sends that in a second or two."""
SPLITS_OVER_MEAN: Final = 1.25
"""Evenly, to within this factor. With more, the largest would end on only some of the links."""
ALL_SPLITS_OVER_MEAN: Final = 1.05
"""The same for all such exchanges together."""
SPLIT_PATIENCE_SECONDS: Final = 0.5
"""Unless that leaves workers idle for so long."""
SPLIT_STALL_SECONDS: Final = 3.0
"""Or none of its roots has been taken for so long."""
STARVED_SECONDS: Final = 10.0
"""After so long without a slot, a user is given one. The promise is 30 s."""
YOUTH_SECONDS: Final = 10.0
"""A graph is a newcomer for so long."""
NEWCOMERS_PER_ELDER: Final = 3
"""An older one may weigh as much as its user's newcomers, divided by this."""
LARGE_TASKS: Final = 10_000
"""A graph of so many is no newcomer. It is known from the start to outlast those."""
LUMPY_SECONDS: Final = 2.0
"""Beside runs this long, a debt would take too much of the 30 s over which shares must hold."""
OVERDRAFT_SECONDS: Final = 25.0
"""The longest that a task which went out of turn delays the next. With less, length would pay."""
LOAN_SECONDS: Final = 30.0
"""For so long, a slot that was freed for a user is kept for them, if they have work for it."""
FEWEST_GUESTS: Final = 3
"""A worker may have as many extra slots as it has of its own, or this many, and users' first."""
GUEST_MEMORY_SHARE: Final = 0.75
"""Of its memory. A worker that uses more gets no further extra slot. Spilling starts at 0.6."""
RESERVED_SHARE: Final = 0.1
"""Of the slots: the most given out of turn, and the least kept from unstoppable tasks."""
THRASHING_SECONDS: Final = 10
"""Large graphs queue once deaths take a ``large_frontier`` of values as often as this."""
STRAGGLER_SECONDS: Final = 4.0
"""A run is no straggler before this, nor before four times the longest of its kind."""
NEWCOMER_SECONDS: Final = 30.0
"""For so long after it joins, a worker may be importing libraries and compiling kernels."""
NEWCOMER_RUN_SECONDS: Final = 1.0
"""A newcomer's run is a straggler after this, if it has also passed the longest of its kind."""
