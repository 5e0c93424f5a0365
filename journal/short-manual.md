# A short manual

The README and `docs/` had grown to 51,000 words, a sentence for each bug that was mended. The changelog had 5,400, past runs 12,000,
and the guarantees mixed the contract with its mechanisms. The aim was about 15,000.

| Option | Words | Verdict |
|---|---|---|
| Drop only the past runs and the old changelog | About 34,000, by subtraction | Still too long to read before trusting it |
| Keep every promise and limit, say each once, and move mechanisms and thresholds here | About 15,000 | Chosen |
| Move the limits of writers to a reference outside the manual | About 13,500, by subtraction | Refused: a limit that nobody finds is hidden |

Settings are left to `--help`, and arguments to the docstrings that the API reference shows. The tables of past runs are now
[for one machine](tables-of-one-machine.md) and [for many](tables-of-many-machines.md), and their generators and charts are deleted.
The rest of this entry is what left the manual and was still true. It is not kept current.

## What keeps each promise

A *scenario* is a file in `scenarios/`, and a name that begins `test_` is a test, mostly in `tests/faults/`.

### Promise 1

| What could go wrong | What prevents it | Tests |
|---|---|---|
| Two runs, or two analysts' keys, are confused | A value is named by its assignment, which is never reused | `old_epoch`, `test_a_worker_restarts_at_the_same_address` |
| A random value is lost between two readers | Fingerprints. On a mismatch the graph is fenced, and all that came of the old value is undone | `random_value_lost_between_readers`, `sink_finishes_during_rollback`, `test_a_random_value_lost_between_two_readers_gives_one_answer`, `test_outputs_that_all_exist_are_not_announced_while_a_rollback_is_due` |
| An exchange's split changes after some merges have read it | A split counts as shared, so every merge is rolled back | `exchange_split_changes`, `test_a_split_that_comes_out_differently_is_never_mixed_with_its_old_self` |
| A persisted value changes after it was read | It is sealed once a reader is assigned, and a mismatch fails the graph | `persisted_random_value_changes` |
| A file is overwritten after it was loaded, and then a lost chunk is loaded again | A persisted or detached graph is sealed once it is done, and a future once you have seen that it is, or have submitted a graph that reads it | `test_a_file_that_changes_once_its_reader_is_done_does_not_change_the_answer` |
| A chunk that was read ahead is stale | Only a graph's own loads of a read-only store are served, in tasks that wait for nothing, and only if no other call made their arguments | `tests/worker/test_read_ahead.py` |
| A call's function and arguments have an object in common | They are pickled together. A copy of a writable `np.memmap` is read-only, since a write would miss the file | `tests/client/test_entangled.py` |
| Tasks that share a random generator draw the same numbers | All but one raise when they draw. Through joblib they take turns. A seed that scikit-learn will not use may be drawn again | `tests/client/test_shared_generators.py`, `test_random_streams.py` |
| A task looks for a global or a subclass that was not sent | It has their names, and raises | `tests/client/test_reflection.py` |
| A class converts its contents again as it is copied, or numba compiles with newer globals | The copy is checked, and refused | `tests/values/test_refilling.py`, `test_compiled.py` |
| A piece of an exchange is misread | It is read exactly to its end, or the task raises | `test_a_piece_that_is_not_read_exactly_to_its_end_is_an_error` |
| An iterator refills one buffer | `map` and `scatter` encode each item before they draw the next | `test_map_takes_each_item_as_it_is_drawn` |
| A graph reads a future, and has a task with its key | It is refused | `test_a_future_is_not_taken_for_a_task_of_its_name` |
| A recomputed value is equal, but a reader can tell it apart | A fingerprint covers every byte that a reader gets, a set's order included. Those bytes have no padding and no dtype's cache | `tests/values/`, `test_a_set_made_again_in_another_order_is_not_mixed_with_the_first`, `test_a_persisted_frame_is_made_again_by_an_executor_with_another_past` |
| A copy behaves unlike the original | Sets keep their order, views their strides and so their last bit, and copied columns stay independent. A generator is run by its reader, or refused | `tests/values/`, `tests/graph/test_graph_generators.py` |
| Two inputs were one memory, and multiply otherwise as two | An array carries the name of the memory that it is a view of | `tests/client/test_transposes.py` |
| `set_index` samples other rows, since Dask seeds that with the frame's name | A persisted frame has its serial name meanwhile, and its text keeps its digests as it travels. Where that name cannot be learnt, a seeded `sample` or `random_split` of the sorted frame raises `GraphError` | `tests/client/test_serial_partitions.py` |
| A value differs every time it is made | A pinned hash seed. After one mismatch the value is pinned and replicated | `unstable_fingerprint`, `test_a_hot_unstable_value_survives_a_drizzle` |
| A task runs with other settings than its caller's | The libraries' settings travel with each graph | `tests/client/test_settings.py` |
| Compiling or moving data changes an answer | Generated programs are compared with their serial runs, bit for bit | `make fuzz` |
| A task mutates its input | Each reader decodes its own copy, or maps it copy-on-write, unless nothing else can reach the value | `test_mutating_an_input_is_seen_by_no_other_reader_and_no_rerun` |
| Bytes are damaged on a link or a disk | Checksums on frames, transfers and spill files | `test_damaged_transfers_are_fetched_again`, `damaged_spill` |
| Another analyst's task changes a library's options | An executor serves one client only, and is forked from a process that has run no user code | `test_options_and_secrets_stay_with_the_client_that_set_them` |
| Another analyst's task overwrites a value | Workers started from the command line confine their tasks, where the kernel allows. Memory is reused only for the same client | `tests/cli/test_cli_confinement.py` |
| A crash is blamed on the wrong task | The executor records in shared memory which run is in progress | `crash_blame`, `test_a_crash_is_retried_alone_then_named_and_costs_nothing_else` |

### Promise 2

A task does not start until its inputs are in its worker's memory, so it cannot see one missing. A
worker that cannot get an input tries again, then through the scheduler's relay, then hands the task
back, which uses up no retry. A holder that answers the scheduler but fails the same task three
times has its copy written off, not counting complaints that arrive just after the scheduler
itself has stalled (`relay_fails_in_a_stall`). Data that a client supplied is part of a recipe, and stays on the
scheduler's disk for as long as its graph lives. A loop of persists frees the values of its earlier
steps but keeps their recipes, so the newest can still be remade.

Tests: `missing_input_is_not_a_retry`, `unreachable_holder_relayed`,
`unreachable_holder_written_off`, `test_missing_inputs_use_up_no_retries_and_a_tasks_own_errors_do`,
`test_workers_reach_the_scheduler_and_not_each_other`.

A peer reports a lost holder once or twice, however many values it wanted from it.
[Performance](tables-of-one-machine.md#what-a-death-costs) has the measurements.

### Promise 3

Every report names its assignment and comes on the stream of one incarnation. Each core has one
gate, ahead of all handlers. The simulator decides from its own records which messages are stale,
forges more, and compares the core's whole state before and after each one. Only a counter of stale
messages may differ, and a stale `Cancel` is still acknowledged. Nor does a stale report alter how
the reports around it are batched.

Tests: `late_finish_after_reassignment`, `late_steal_reply`, `late_accusation`,
`stale_finish_with_its_reader`, `test_late_replies_race_with_stealing_and_deaths`,
`test_a_worker_dies_while_its_reports_are_still_on_their_way`.

### Promise 4

Every wait has an owner, which the simulator checks between steps, and nothing sweeps up after a
lost wake-up. It takes up to 17 s for a silent worker's 15 s lease to be ended. A
killed process is noticed at once, when its port hangs up and refuses a probe, and a firewall that
only refuses is not taken for one. With `speculate=False`, a link that returns within the lease repeats no work, nor does
losing a large cluster's multiplexer (`test_losing_it_again_and_again_costs_no_worker_and_no_value`), and a
stalled scheduler counts none of its stall against anyone. Otherwise, harmless tasks of a worker that has been
silent for 3 to 4 s may be repeated on idle slots. A multiplexer that hangs is replaced after
about 6 s, which do count against leases, and delay the news of a kill.

A worker whose link is seconds late, but within the lease, is
[passed over](late-workers.md) unless tasks would wait longer for the others, or most are nearly as late.
Its slots may idle meanwhile. So may those of a worker whose link is slow or that keeps pausing, and its values may be made again.

Fair sharing cannot starve a graph. One that has had no slot for 10 s is forgiven what it owes to its
user's other graphs, and users in debt to others [share up to a tenth of the cluster](debts.md).
A user who has had no slot for 10 s is given one of a user who is over their share, unless their job is waiting for room.

Tests: `storm_holder_frozen`, `link_drop_within_lease`, `late_worker_needed`, `frozen_scheduler`, `pause_and_resume`,
`recovery_not_blocked_by_its_reader`, `test_damaged_control_streams_lose_nothing`, `test_one_worker_or_all_are_lost`,
`test_a_scheduler_frozen_for_a_minute_costs_no_worker_and_no_value`.

**Limits.** "Its compute time" includes the fixed cost of handing each task to its executor,
recomputation, and waiting for a turn on a shared cluster.
A slot may idle for want of memory: while its worker cannot hold a task's inputs beside those in
use, or while roots are held back because much data is waiting behind an unfinished task (128 MiB
a slot, or a quarter of all memory if that is less). A slot may also idle for the few seconds that
it takes to move a task to it. A fetch waits 3 s at first, and twice as long after each timeout, up to
60 s. So a holder that goes on answering the scheduler but never a fetch, which is a failure that has
not stopped, costs its reader about 150 s. A task that never returns keeps its slot, unless it has a timeout: there is none by default. An executor that is
ended for want of memory loses what it had compiled, and compiling that again counts as compute. Nothing is promised
*while* failures go on: where each worker lasted about half a minute, and one was usually silent,
three large graphs did not end until the faults did.

### Promise 5

| What could go wrong | What prevents it | Tests |
|---|---|---|
| A decision is acted on, and then lost with the power | Whatever cannot be undone is synced first. The rest is checked against the workers' inventories | `test_steps_that_were_acted_on_may_go_with_the_power`, `make chaos` |
| An `at_most_once` task runs twice | A grant is synced before it is sent | `test_a_grant_is_remembered_though_its_worker_dies_in_the_outage` |
| A random value is mixed with its recomputation | Fingerprints are part of the state | `test_a_random_value_that_is_lost_in_the_outage_is_not_mixed_with_its_successor` |
| A detached job is confirmed, and then lost | `submit` returns only once all of it is synced, with the persisted graphs that it reads. It is done only once its results are synced to disk, and they and its own `at_most_once` values are each on two workers, if a second is accepting work, unless ten tries at a copy fail. A copy that is missing or lost is made when one is | `tests/faults/test_saved_results.py`, `tests/sim/test_keeping.py`, `tests/faults/test_detached_results.py`, `test_detached_and_persisted_graphs_and_usage_survive`, `tests/faults/test_detached_sources.py`, `test_a_full_disk_costs_durability_and_not_the_night` |
| The state's disk fills or fails for a while | A new snapshot is tried every 5 s. The first that succeeds has every living graph, with its recipes and small results | `tests/faults/test_failing_state_disk.py` |
| There are two schedulers | The later one renames the state, after which the earlier can sync nothing. Workers and clients never go back to an earlier epoch | `test_a_frozen_scheduler_that_wakes_after_its_successor_changes_nothing`, `test_nobody_goes_back_to_an_earlier_epoch` |
| An old copy of the state passes for current | The cluster file, a file beside it, workers and clients each know of steps that it lacks | `test_an_old_copy_does_not_repeat_a_grant` |
| Names from a state that is gone are used again | A new state has a new origin, which is part of every job's id, fetch and fencing token | `old_epoch`, `test_after_a_restart_nothing_from_the_old_epoch_counts`, `test_a_state_that_cannot_be_trusted_fails_its_graphs` |

### Writers

Tests in `tests/faults/`: `test_writers.py` and `test_remote_writers.py` kill a worker inside each writer. The others are `test_begun_files.py`, `test_two_writers.py`,
`test_turns.py`, `test_lasting_writes.py`, `test_doubts.py` and `test_file_writers.py`. In `tests/client/`: `test_zarr_appends.py`, `test_single_files.py` and `test_previous_files.py`.

## Where a change goes

| To | Change | Test in |
|---|---|---|
| Add an option or annotation for tasks, like `timeout=` | `client/client.py` and `client/submission.py` take it, and `integrations/dask/adapter.py` reads annotations. `client/compile/compiler.py` puts it in `Submit` (`protocol/jobs.py`). `core/scheduler/safety/lifecycle.py` checks it, `core/scheduler/model/graph.py` keeps it, `core/scheduler/safety/orders.py` puts it in `Assign` (`protocol/control.py`), and `core/worker/running.py` acts on it. If it needs a clock or the executor, it goes on in `Execute` (`protocol/worker_io.py`) to `runtime/worker/slot.py` and `sim/model/executor.py` | `tests/client/` |
| Change which worker gets a task, or keep tasks to some workers | See Placement. What a worker says of itself is `WorkerHello` in `protocol/wire.py`, which `runtime/scheduler/sessions/workers.py` turns into a stimulus for `core/scheduler/safety/membership.py` | `tests/scheduler/` |
| Change whose turn it is, or limit a user | `core/scheduler/policy/assigning/crews.py`, `core/scheduler/policy/sharing/fairness.py` and `core/scheduler/policy/capacity/limits.py`. Graphs are admitted in `core/scheduler/safety/lifecycle.py`. A user's limits are not settings: they go from `cli/users.py` to `net/auth/users.py`, and `runtime/scheduler/sessions/members.py` posts them in `ClientJoined` and `UserChanged` (`protocol/scheduler_io.py`), to be kept in `core/scheduler/model/parties.py` | `tests/scheduler/`, `sim/checks/shares.py` |
| Change the order of a graph's own tasks | `integrations/dask/numbering.py` | `tests/graph/` |
| Change what is copied against a death | See Checkpoints | `tests/scheduler/`, `tests/faults/` |
| Keep checkpoints on another kind of storage | `runtime/checkpoints/`. The path goes from `runtime/scheduler/process.py`, in `Welcome` (`protocol/wire.py`), to `runtime/worker/incarnation.py`, and `runtime/worker/protection.py` hides it from tasks | `tests/faults/` |
| Change retries, or add a way to fail | `core/scheduler/safety/reports.py` decides, `Ending` in `protocol/jobs.py` names it, and `client/endings.py` words it, as one of `errors.py` | `scenarios/` |
| Add a message between the cores | `protocol/control.py`; the gate and the handler, from `core/scheduler/machine.py` and `core/worker/machine.py`; stale copies in `sim/cluster/forgery.py`; its wording for `why` in `eventlog/story_of_scheduler.py` | `scenarios/`, `make soak` |
| Add a request from a client about its graph | `client/job.py` and `client/remote_graph.py` send it. It is a `ClientMessage` (`protocol/jobs.py`), which `runtime/scheduler/sessions/clients.py` must pass on to `core/scheduler/machine.py`. Simulated in `sim/cluster/client.py` and `sim/cluster/forgery.py` | `tests/client/`, `scenarios/` |
| Have a core ask for a new kind of I/O | `protocol/worker_io.py`, carried out by `runtime/worker/incarnation.py` and by `sim/cluster/worker.py`. For the scheduler: `protocol/scheduler_io.py`, `runtime/scheduler/driver.py` and `sim/cluster/scheduler.py` | `tests/drivers/` |
| Change when a worker spills, or how | When: `core/worker/memory.py`. How, such as a format or compression: `runtime/worker/spill.py` | `tests/worker/`, `tests/memory/` |
| Change when an executor is replaced | For its size, or anything else that it has done: `core/worker/memory.py`. For another client's turn: `runtime/worker/executors.py` | `tests/worker/`, `tests/memory/` |
| Change how soon silence is noticed | `core/scheduler/safety/membership.py`, by the ticks in `core/scheduler/tuning.py`. `net/stream/dialer.py`, `runtime/scheduler/driver.py` and `sim/checks/deadlines.py` each divide a lease into 15 as well | `tests/scheduler/`, `tests/drivers/` |
| Pass on more of what a task says, like its prints and warnings | `runtime/executor/printing.py` makes a `Printed` (`protocol/wire.py`), which bypasses both cores, and `client/notices.py` shows it | `tests/client/` |
| Change how values travel | From whom, and when to give up: `core/worker/fetching.py`. The bytes: `net/transfer/frames.py`, with `net/transfer/server.py` and `net/transfer/fetcher.py` at its ends. `net/transfer/sealing.py` encrypts them, and the threads of `net/transfer/porters.py` move large values. The relay does not use those frames: `net/transfer/relay.py` asks, `runtime/scheduler/sessions/relay.py` passes on, and `runtime/worker/incarnation.py` answers. Clients fetch both ways too (`net/transfer/gathering.py`) | `tests/net/` |
| Encode a new type of value | `values/codec.py`, or `values/foreign.py` if it only pickles badly. Fingerprints follow from the bytes | `tests/values/`, `tests/fuzz/` |
| Follow a new release of Dask | `integrations/dask/`. The names of its writers are in `integrations/writers/writers.py`. Compare its array optimiser with `integrations/dask/layers/selection.py` and its shuffles with `graph/rewrites/`, and raise `NEWEST_DASK` in `integrations/dask/releases.py` | `make test-dask`, `.ci/dask-versions` |
| Run another of Dask's all-to-all operations as an exchange | A module in `graph/rewrites/` builds its tasks, and a hook in `integrations/in_client/exchanges.py` has Dask call it. The compiler and the cores need no change | `tests/rewrites/` |
| Make another writer safe | Name it in `integrations/writers/writers.py`, and plan it in `integrations/writers/files.py` or `integrations/writers/tables.py`. For a file that only one process may write: `integrations/writers/file_targets.py` and `client/file_savers.py` | `tests/faults/test_writers.py` |
| Carry another library's settings to tasks | `usercode/settings.py` | `tests/client/test_settings.py` |
| Show a new figure on a job's page | `protocol/reports.py`, filled by `runtime/scheduler/jobs/record.py` and drawn by `dashboard/static/job.js`. Workers' figures come in `Activity` (`protocol/wire.py`), from `runtime/worker/activity.py`. Keep them bounded: the scheduler pays nothing by the task | `tests/dashboard/` |
| Show a new figure | `protocol/views.py`, filled by `core/scheduler/views.py`. A worker's own figures come in `Pong` (`protocol/control.py`), from `core/worker/machine.py` to `core/scheduler/safety/membership.py`. Then `cli/tables.py` for `status`, `dashboard/metrics.py` for Prometheus, or `dashboard/overview.py` and `dashboard/static/panels.js` | `tests/cli/`, `tests/dashboard/` |
| Add a command | `cli/operate.py`, listed in `cli/__init__.py`. If it asks the scheduler: a `Query` in `protocol/wire.py`, sent by `cli/remote.py` and answered by `runtime/scheduler/sessions/queries.py`. If it changes anything, that posts a stimulus (`protocol/scheduler_io.py`) for `core/scheduler/machine.py`, which `sim/cluster/scheduler.py` and `sim/cluster/forgery.py` must know too. `sim/generate/faults.py` sends it at random, and `eventlog/story_of_scheduler.py` words it | `tests/cli/` |
| Add a setting | A flag in `cli/serve.py`, and a field in `runtime/worker/config.py` or `runtime/scheduler/config.py`. If a core reads it, also in `WorkerSettings` or `SchedulerSettings` (`protocol/worker_io.py`, `protocol/scheduler_io.py`). The event log has `LogSettings`, in `eventlog/layout.py` | `tests/cli/` |
| Support another batch system | A module like `deploy/slurm.py` for `deploy/fleet.py` to drive, and a command like `cli/slurm.py`. `deploy/demand.py` says how many jobs are wanted | `tests/deploy/` |
| Change who may do what | `net/auth/credentials.py` for connections, and `runtime/worker/protection.py` for what tasks can reach | `tests/net/`, `tests/cli/` |
| Inject a new fault, or check something new | Simulated: `sim/generate/faults.py` and `sim/checks/`. On real processes: `chaos/nemesis.py` and `chaos/checks/` | `make mutants` |

## Terms

### Work

| Term | Meaning |
|---|---|
| Graph | The tasks of one submission. A *job* is the client's handle on it |
| Key | Dask's name for a task. The cluster uses the task's number in its graph instead |
| Recipe | What an executor needs to run a task, apart from its inputs: a function and its arguments |
| Literal | An argument that is part of a recipe. A large one is sent once, as a *blob* |
| Preamble | What all the tasks of a graph share, such as the client's library settings |
| Root | A task without inputs |
| Group | Tasks of a graph that should each take about the same time |
| Place | Where the client's plan puts a task, on a line that the workers' slots divide |
| Home | The worker that has first refusal of a ready task |
| Stretch | Neighbouring roots that are reserved for one worker |
| Block | Connected tasks that one worker is given in one message. Those that still wait for others are assigned *ahead* |
| Run | One attempt at a task |
| Assignment | The number of a decision to run a task. It is never reused, and also names the run's value |
| Value | A task's result, as bytes. An *output* is one that the client asked for |
| Exchange | An all-to-all: *splits* cut their inputs into *parts*, a *barrier* waits for them, and each *merge* takes one part of every split |
| Bundle | What one worker's splits hold for a few merges, fetched as one |
| Import | A task that stands for an output of a persisted graph |
| Generation | One step's graph, in a loop that persists. It is *retired* once the client has no handle on it |
| Grant | The scheduler's leave to start a task that may run at most once |
| Fencing token | A number that is larger for every later run of a task, by which a store can refuse an older one |

### Processes

| Term | Meaning |
|---|---|
| Scheduler | The one authority on the state of every task. Each start of it is a new *epoch* |
| State | What a scheduler keeps on disk so that a restart can resume its graphs. Its *origin* is the epoch in which it began |
| Standby | A scheduler that waits to take over another's state |
| Worker | A process that holds values and has tasks run. Each time it joins, it is a new *incarnation* |
| Slot | A worker's capacity to run one task at a time |
| Executor | A worker's child process, which runs the tasks of one client |
| Fork server | The clean process from which a worker's executors are forked |
| Multiplexer | A child of the scheduler that encrypts and multiplexes a large cluster's connections |
| Cluster file | The scheduler's address, with the credentials of an administrator, an analyst or a worker |
| Core | The state machine that makes a scheduler's or a worker's decisions. In a *step* it takes *stimuli* and returns *instructions* |
| Safety, policy | The halves of the scheduler's core: what the promises rest on, and what only chooses |
| Driver | The code around a core that does its I/O |
| Stall | A time in which the scheduler attends to nothing else |

### Data

| Term | Meaning |
|---|---|
| Stream | Ordered messages to and from the scheduler, which survive a broken connection |
| Unit | Neighbouring tasks that one executor runs and reports together. Its *inner* values go straight to their readers, and are never stored |
| Holder | A worker that has a value |
| Blind | A worker that is given nothing for a minute, because it could not see a task's data |
| Isolated | A worker that is given nothing, because it and its peers cannot reach each other directly, its link is *slow*, or it is *unsteady* and keeps pausing |
| Relay | The route for a value through the scheduler, when its holder cannot be reached directly |
| Segment | Shared memory that holds one large value. Also one file of an event log |
| Shelf | The file that has a finished detached job's results |
| Spill | To move a worker's values to its disk |
| Spool | Where the scheduler keeps a graph's recipes and tiny results |
| Staging folder | A hidden folder in which a file is built before it is renamed into place |

### Failure

| Term | Meaning |
|---|---|
| Lease | How long a worker may be silent before it is given up for dead: 15 s by default. A client has longer |
| Silent, late | A worker that has missed three pings; one whose answers come, but over a ping behind |
| Drain | To have a worker hand over its values and exit |
| Stale | Of a message: about an assignment that has ended. The *gate* drops it |
| Parked | Of a task: waiting for a silent holder to speak or die |
| Review | Working out again what a task needs, after anything unusual |
| Retraction | Asking a worker to hand back queued tasks, which is how work is stolen |
| Backup, cache | A further copy of a value. The scheduler counts on a backup; a worker may drop a cache |
| Cut | Values from which the rest of a graph could be made, copied to bound recomputation |
| Pack | One worker's part of a cut, as a file on shared storage. A value read back from it is *restored* |
| Speculation | Running a task elsewhere because its worker is silent or slow. A silent worker's run is *superseded*, and its values are *written off* |
| Preemption | Killing a run, to free its slot or to try it elsewhere. Also the loss of a machine to its batch system |
| Fingerprint | A digest of a value's bytes, which tells whether a recomputed value is the one that was lost |
| Rollback | Undoing all that came of a value that changed. The graph is *fenced* meanwhile |

### Testing

| Term | Meaning |
|---|---|
| Serial run | The same graph on Dask's synchronous scheduler, which defines the right answer |
| Scenario | One race, as a script and its transcript |
| Soak | A long simulation of the cores under seeded faults |
| Chaos run | Real processes under seeded faults, whose history is then checked |
| Mutant | A bug that is planted to see whether the tests catch it |
| Stencil | A graph in layers, in which each task reads three neighbours in the layer before |

## Finer points

### Placement

The client gives each task a *place* (`graph/order/plan.py`), such that neighbours share data. The workers' slots
form a ring that divides the places evenly, so in a stencil each worker keeps a band and needs few peers, whoever
comes or goes. A ready task's *home* is the worker with most of its input bytes, with a bonus for the one that the
plan names (`core/scheduler/policy/placement/affinity.py`). Quick tasks on small values have none.

Each worker takes roots from a *stretch* of its own, so it combines its own results. One that runs out splits the
longest. When much is held, only the lowest roots are given out, and those that have run far ahead of the oldest
unfinished task are held back (`core/scheduler/policy/placement/stretches.py`).

When several graphs have work, each keeps to a *crew* of workers (`core/scheduler/policy/assigning/crews.py`). A worker serves
the graphs that it has a part of, by their users' fair clocks. It joins another only if that one lags by a *toll*,
which grows with its crew, or if it would otherwise idle. So a small job stays on one machine and moves nothing. A graph that
has piled up a tenth of a worker's memory moves on, unless it has nearly as much everywhere. An exchange whose splits are on
at most half of the workers is merged by those, and others help only as far as the holders' links allow.

Work is given out in *blocks* (`core/scheduler/policy/assigning/blocks.py`). A block starts from ready tasks, and grows by
every reader that waits only for that worker, which is assigned *ahead*, until it fills a window of time. A task
with side effects ends its block. While a worker has more to do, it holds back its reports of small values for up
to half a window. A small graph, and a large one's last tasks, go ahead of others' queues (`core/scheduler/policy/assigning/prompting.py`).

While some workers idle, those whose queues are not moving are asked to hand half back
(`core/scheduler/policy/assigning/balance.py`). A graph stays on workers with one Python and one set of libraries, so they
can be upgraded a few at a time (`core/scheduler/policy/placement/environments.py`). Tasks that need *resources* wait in
queues of their own, and a worker is given no more of them than it could run at once (`core/scheduler/policy/sharing/resources.py`).
A graph whose tasks all need the same, of workers that have enough for every slot, is *pinned* to those and runs like any other
(`core/scheduler/policy/placement/pinning.py`). Workers hold back whatever would exceed their amounts (`core/worker/needs.py`).
A task with several cores needs slots as a resource (`core/scheduler/policy/sharing/cores.py`).

### Checkpoints

A graph's *frontier* is the values that its unfinished tasks read. From time to time it is made a *cut*: those
values are backed up on one or two other workers, and are kept after their readers finish, so recomputation stops
there (`core/scheduler/policy/copies/cuts.py`). A cut is taken when it costs little beside the work that it insures, and
more often while workers are dying. A large value that is cheap to remake is left out. A cut is let go only once
a newer one is safe, and a few older ones stay, against a wave that takes a value with all its backups. In a large
cluster, workers back each other up in threes, and backups that a death has taken are replaced at once.

A small value that sums up much work is also kept by the worker that handed it to another, so that a death at the end of a reduction
costs only that worker's share (`core/scheduler/policy/copies/summaries.py`).

Given shared storage, each worker writes its part of a cut there as one *pack*, which needs no memory. A saved
value that is lost is *restored* under its old assignment. If its pack cannot be read (for two leases, if it may be irreplaceable), the task runs again
(`core/scheduler/safety/storage.py`).

### Exchanges

An all-to-all of N inputs and M outputs is N *splits*, one *barrier* and M *merges*, with N + M edges
(`graph/exchange/pieces.py`). `client/compile/exchanges.py` finds them, and tells the scheduler each merge's *part*.

While a client is open, `integrations/in_client/exchanges.py` has Dask build its rechunks and shuffles in this form, with `graph/rewrites/`.
A rechunk that falls into 16 or more independent parts of at most 64 MiB has no exchanges: one ordinary task holds each part's pieces (`graph/exchange/pools.py`).

A split is an ordinary value that begins with an index of its parts (`values/pieces.py`). The barrier never runs.
When all its splits exist the scheduler completes it, and its value is a *directory* of their holders, which a worker is sent
with its first merge (`core/scheduler/safety/exchanges.py`). If a split is lost or moves, or its holder falls silent, the barrier
is lost too, and is completed again under a new assignment. It keeps its other splits meanwhile. A split that comes out
differently rolls back every merge.

A merge's worker asks each holder for one *bundle*: that part of all the splits there, or several consecutive parts if their
merges were assigned together (`core/worker/bundles.py`). The holder cuts it a megabyte at a time, from memory or disk
(`runtime/worker/slicing.py`). A bundle that is much larger than the average is not sent until there is room for it.
The more splits an exchange has, the more merges a worker is given at once, so that its reads are not tiny.

A worker keeps splits in memory until it is two fifths full, and then writes new ones to its spill files as it makes them (`core/worker/memory.py`).

After the last merge, splits are still *retained*, since remaking one merge's result would otherwise mean remaking them all
(`core/scheduler/policy/placement/retention.py`). They are let go if a disk is full, if the graph holds half of its user's cap, or once a
persisted graph is complete.

A death costs that worker's share of every exchange so far. When deaths are so frequent that this takes a good part of the
graph's time, the splits that are still to be read are backed up (`core/scheduler/policy/copies/split_backups.py`).

### Persisted graphs

A persisted graph keeps its outputs on the workers. A later graph *imports* them, and claims each one that
its unfinished tasks read (`core/scheduler/safety/imports.py`). When the client drops its last handle it sends
`Retire`: outputs that nobody claims are then released, once their readers' own results are safe or room is short. But the recipes stay while there are importers, and a
failure is still reported. `Close` ends a graph altogether. An output is *sealed* once it is imported, or its graph is
announced, as are those of a detached graph: if it is then remade with another fingerprint, the graph fails.

So `x = step(x).persist()` in a loop holds only its latest *generations*. Lest a death replay the whole
loop, one generation is now and then copied whole, and let go once a later one has been
(`core/scheduler/policy/copies/generations.py`). With `--checkpoint-dir`, all that is live of the loop is also saved there from time to time.

A published *dataset* is a tiny detached job that carries a pickled collection, and claims its outputs for as long as it lives (`core/scheduler/safety/publishing.py`).
Its readers may import just those outputs, and their executors are given copies of them.

### Executors

An executor serves one client and is never used for another, so nothing that a task leaves in its process
reaches another analyst. A slot swaps executors as clients take turns, and idle ones are kept while memory allows.

Each is forked from the worker's *fork server*: a fresh Python that has held no credentials or values, and
runs no user code. It imports the common libraries that tasks use once there are two clients, or at once if the worker has more than four slots and too few cores or too little memory for each to import them. So an executor starts
quickly and shares their pages. The worker adopts each executor as its own child, so losing the server loses
none. An executor confines itself before it runs anything, and is handed
descriptors for just the values that its batch names. For an analyst's own environment, or for several cores,
the confined process then becomes a fresh Python (`runtime/executor/variants.py`).

numbagg's kernels take seconds to compile, so on a shared worker an executor asks for them (`runtime/executor/kernels.py`).
A clean process compiles each once, and workers that have one spill folder share them there. The slowest, for medians,
is compiled there as soon as numbagg is preloaded. The other workers wait for as long as that compiler shows life,
and one of them takes over if it dies or is frozen.

An executor reports the names of the installed modules that it imports, and the types for which it compiles their numba functions. When its client
ends, new executors repeat those for the user's next script (`runtime/worker/warming.py`). Each is confined first, and nothing is forked from it.

The worker's driver keeps timeouts, because only it knows when a run is really in progress. It tells the core
`Overran`, and the core has the executor killed.

### When things fail

**Leases.** The scheduler pings each worker 15 times a lease, and counts silence in its own ticks,
so its own stalls kill nobody. After three unanswered pings a worker is *silent*: it gets no work,
and tasks that need its values are parked. When the lease runs out it is dead. A killed process is
noticed sooner: its link breaks, and its own port hangs up and refuses a probe. A link that returns
within the lease resumes its numbered stream and loses nothing.

A worker whose answers keep coming, but over a tick behind, is *late*. Its values are read as usual,
but it gets tasks only while the others' backlog is more than twice its lag, or most are nearly as late.

**A death** flips one byte, and is told to each worker once. A sliced sweep then finds the runs and
values that were on dead workers. A lost value is recomputed only if something that is not already
assigned wants it, since an assigned reader may have its own copy. Releases wait until the sweep and its reviews
have ended, so that no ancestor is remade twice for one loss.

**Runs that end early.** While slots are idle, a silent worker's runs are *superseded* and its values written off,
without waiting for its lease to end. So is an output that the client has failed to fetch from it. Other workers stop waiting for its values at once. A straggler is *preempted*, once: its executor is killed, and only then does
it run elsewhere. Neither happens to a known write, an `at_most_once` task, a kind of task that returns `None`, or
a graph that forbids speculation. In a graph with an exchange, a worker that has only just joined is given less time, since it may
be importing or compiling while others are idle (`core/scheduler/policy/placement/newcomers.py`). A run is also preempted for a user who has had no slot for 10 s
(`core/scheduler/policy/assigning/interrupting.py`). Only runs of *harmless* graphs are ever preempted: those whose code is all known
(`graph/recipes/known_code.py`), or declared to have no side effects. Beside any other run, the user is lent an *extra slot*
for as long as that run lasts (`core/scheduler/policy/sharing/extra_slots.py`).

**A recomputed value may differ.** If more than one party could have seen it, its fingerprint is
compared with the old one. On a mismatch the graph is *fenced*: nothing is assigned or announced
until everything derived from the old value is undone and every cancelled run has stopped. The
value is then pinned and replicated, which is why rolling back ends.

**A task's own error** *suspends* its graph: the client is told and its runs are cancelled, but it stays, halted, until it is retried,
expires or is in the way (`core/scheduler/safety/suspending.py`).

**Memory.** A worker drops spare replicas, then spills, then holds off new work, and after a second
of that pauses and hands back its queue. It serves its values throughout. Past its limit it stops an executor.
That counts against the task only if it would not have fitted alone. Otherwise the task comes back *senior*: it waits for the runs that
were there before it, for 10 s at most unless they hold a quarter of the memory, and then the others make way for it (`core/worker/crowding.py`).

**A spill disk that hangs.** After 10 s in one read the worker spills no more, and pauses if it needs to. Values that readers are waiting for
are made again if that cannot fail their graph. The others are waited for until three leases, and at least 45 s, have passed, and then count as lost.
Only then, or when a write has hung for as long, does a spill fail, so that the worker can turn full.

### Restart

The scheduler's *state* is a snapshot of its core and a log of the steps since, with each graph's recipes and
small results and a *ledger* of who each session is (`runtime/scheduler/state/writer.py`). A step is written before it
is acted on, and synced within about 50 ms. The core marks with `Sync` the steps that cannot be undone, such
as a grant or an announcement. The driver holds those steps' instructions, and all later ones, until they are durable.

With a mirror, each step is synced there too, and either copy mends the other.

A successor claims the folder, loads the snapshot and replays the log. A power cut may have taken the last steps,
so the core skips the numbers that they could have used, and then waits for each worker's *inventory* of its runs, values
and recent reports (`core/scheduler/safety/restart.py`). What the state does not list is cancelled or released.
Harmless graphs that write nothing go on once no worker has come for 1.5 s, and take the rest for silent, as do new graphs.
The others wait until every worker has returned or been dismissed, since one could be running a write that the state does not list.

Sessions carry on over new streams. The ledger counts each client's messages, and the client keeps those
that are not yet durable, so it repeats exactly the ones that were lost (`client/session.py`). A worker repeats its recent uploads.


Guarantees maps each promise to its mechanism and its tests. The reasons for
these choices, and what else was tried, are in the repository's `journal/` folder.

### Workers and their executors

Tasks run in executors, which are child processes of a worker. Each serves one client, and ends
when that client has left and its jobs are over.

* A worker keeps up to 64 idle executors for each slot, in a quarter of its free memory. Those with a graph under way
  may have more, until three quarters of the limit are in use. Past that it ends some,
  and starts them again when they are needed. Of those under 100 MB that have had no work for 5 s, it keeps two a slot, and one for each client with a graph.
* When a script ends that imported much or compiled a library's numba functions, idle slots repeat that in new executors, which wait for 30 minutes.
  They serve the same user's next script, if it has itself imported those packages before its first graph. This covers installed packages, and not
  the analyst's own modules. It needs a memory limit of 1 GB or more.
* Once a worker has served two clients, new executors start with whichever of NumPy, pandas, Dask, xarray,
  Zarr, SciPy, numba, flox and Pint its tasks have imported. Workers that join later do so from the
  start. This needs a memory limit of 1 GB or more.
* A slot runs one task at a time, even while that task waits for storage. If data comes from an object
  store, give workers more `--slots` than they have cores.
* `--resources GPU=2` says what each worker has for tasks that ask for it. It takes other tasks too.
* What C libraries and subprocesses write goes to the worker's own output: 256 KiB from each
  executor, and then 4 KiB a second. The rest is dropped.
* Tasks have no time limit unless their analyst gives a `timeout=`. One that
  outlasts it has its executor killed. The worker, its values and its other slots are unharmed.
* A large argument in a graph counts against the memory limit. One that exceeds it fails its task.
* So do a task's subprocesses. If they exceed it they are killed with their executor, and the task is named.
* A spill folder on tmpfs is memory, and is treated as a disk with no room. If it is only the default, `/var/tmp` is used instead. The exception is
  a tmpfs whose whole size is within an eighth of what the machine, or the control group, allows beyond the workers' limits.

### Flaky storage

When S3 or a web server has a passing error, a task repeats the request with backoff for five minutes, and uses none of its retries.
It keeps its slot, and says why it waits to its client and on its job's page. An analyst can change the time with
`dask.config.set({"tidegraph.storage-wait": "20 minutes"})`, or give 0 for none.

| Error | What is repeated |
|---|---|
| Throttling: 429, 503 | Any request |
| 408, 500, 502, 504, a reset or a read that times out | Reads, and Dask's conditional writes to S3, which keep their conditions |
| No connection | Any request, if that server has answered the executor before |
| A missing file, refused credentials, or anything else | Nothing |

This covers s3fs and fsspec's HTTP, and so Zarr, xarray and pandas on top of them. Other clients of storage have only their own retries, as does
whatever an analyst's own process reads, such as a dataset's metadata.

If a task raises within 30 s because a Zarr array is absent, or a file's folder is absent, empty or stale, its worker may lack a mount. The task runs elsewhere. That uses no retry
if the error came from a read by Dask or xarray, or the graph has `side_effects=False`. Your own function may have had an effect, so it needs one. The worker gets no work for four leases, and `status` shows it as *blind*. If four machines, or most workers, cannot see the data,
the task fails and they are all used again at once.

### Sharing and caps

Users share the machines by their weights: those who have work get their shares over any 30 s, to within one machine. Each graph
keeps to as few workers as that takes, since every further one moves data and starts an executor. One who has had no slot for 10 s, or has been more
than a machine short of their share, is given another's. If that user's youngest task has no side effects, it is killed and runs again
later, once at most if it is their only one. Otherwise it goes on, and its worker lends an extra slot until it ends. A worker lends as many as it has
slots, or three, and none while three quarters of its memory are in use.
All users' `at_most_once` tasks and long writes together may fill only nine tenths of the slots, apart from each user's first, and never all.

While workers keep dying, graphs that each hold tens of thousands of values pool their shares and run one
after another, the shortest first. Side by side, they would spend their time replacing lost copies. A
user who is waiting in that queue still has some tasks run every few seconds, and other graphs keep their shares.

`tidegraph user cap ada --slots 100 --memory 500GB` takes effect within a second or two, and `status`
shows each cap beside what is in use. 0 lifts a cap. A lower cap on slots stops no task that is running.
A user whose graphs hold more than their cap for 10 s, spilled values included, loses their newest unfinished graph.
What has been reported done is never ended for a cap, but while that alone is over it, every new graph that holds values is.
Their checkpoints count too, but are given up first, after 5 s.

Jobs that would together overfill the workers' memory and spill disks take turns. One that is forecast to need more than is
free shows as *queued* until its turn, each user's oldest first, whatever its user's share. Jobs that need under a hundredth of the room never wait.
If the cluster fills all the same, a job without side effects gives up its values and waits. If there is none, the largest fails.

A worker that is short of memory first spills the values of the client that has most there.

### Restarting the scheduler

Start it again with the same command. Running, queued, persisted and detached graphs carry on, with
their ids, and so do futures and users' shares and usage. Workers keep their values while it is away,
and finish what they have been given until their lease ends. Work resumes once every worker is back,
so one that died meanwhile can hold it up for a lease.

A call that is waiting says so, and goes on waiting for 10 minutes (`Client(outage_timeout=...)`) before
it raises `GraphLost`. New submissions are refused within 5 s. A client that is not back at
once is waited for. Cancelling a detached job meanwhile raises `SchedulerUnavailable`,
since the job runs on if its client exits first.

All this comes from the **state folder**: `cluster.json.private/state`, or `--state-dir`. It holds
recipes and small results, so it is private, and hidden from tasks. Allow it three times the scheduler's memory
for graphs, twice what `status` shows as spooled, and 1 GB. Give it a quick disk: a small graph waits for
two syncs, and while the disk hangs the scheduler stands still. `--no-state` does without, and
a `LocalCluster` has none unless you say `keep_state=True`.

| If the state folder is | The scheduler |
|---|---|
| Torn by a power cut | Resumes. The last moment's work may be done again |
| Missing, not mounted, or not the one that it last had | See missing folders |
| Damaged only in its snapshot, or in a log that has nothing which was synced | Resumes, from the snapshot's spare copy or without that log |
| Otherwise damaged, an old copy, or another cluster's | Catches up from its mirror. Without one it starts afresh, says why, and moves the files to `set-aside/`. Graphs then fail with `GraphLost`. If only a graph's recipes are damaged, only that graph fails. Another cluster's is taken back if its cluster file is given again |
| Of a version that it cannot read, or with a garbled `about.json` | Refuses to start, and changes nothing |
| Not readable just now, or intact but not loadable, or too large for the spool disk and `--spool-memory` | Refuses to start, says why, and keeps the state. Only a missing file, a short one or a bad checksum counts as damage |
| In use | Refuses to start, unless it is a `--standby` |
| Too small for a graph's data | Runs that graph without saving it, so a restart would fail it, until a later snapshot has room. `status` says so. A detached job that is too large, or that reads such a graph, is refused |
| Too small for an unfinished detached job's small results | Fails that job. A spool on the same disk leaves the state 256 MB, or a tenth of a small disk |
| Full or failing, and holds no detached job | Works on. `status` says so, and detached jobs are refused. Every 5 s it tries to save all living graphs again. If it ends before that, they may be failed. If it cannot even mark the old state as out of date, it stops |
| Full or failing, and holds a detached job | Keeps the state, so it is safe to stop. Whatever must be synced waits, and all other work behind it: submissions are refused, and `status` says why. A detached job that has just begun cannot be refused, so its `submit` says so and waits, as in an outage. Every 5 s it tries to save all living graphs again, and then goes on |
| Full or failing, with a state to resume | Refuses to start, and keeps the state |

Never restore the folder from a backup: what it lacks may already have been done. If that comes to light after new jobs have been
confirmed, those are kept, and the copy's unfinished graphs are cancelled.
The lease of a resumed state cannot be changed. If `--checkpoint-dir` is changed, cannot be reached or is not mounted where it was, workers keep their values, and the checkpoints in it count as lost.
But while it is asked for and cannot be used, a future, a persisted value or an `at_most_once` result that is only there waits for the next restart. To give those up, start without the option.
A new one ends the tasks that are running, as a crash would, since they can see it.
To begin afresh, stop the scheduler, delete the folder and any mirror, and give up whichever the next start asks for.

### The mirror

A mirror lets jobs outlast the state folder. It is in `--state-mirror FOLDER`, or by default in `--checkpoint-dir`; with neither, the state has one copy. Each step is synced in both places,
and so are the detached results that are kept with the state. A state that is empty, damaged or an old copy then catches up from
the mirror as the scheduler starts, even if the cluster file was put back too. A single file that is damaged in either is mended from the other: recipes at a start, and results just after it, or when they are read. The list of users catches up too (a damaged one only at a start, which keeps it as `users.damaged`), though not that of issued files, so issue those again once the scheduler has started.
It takes as much room as the state, and a second sync for each step. A start takes as long as copying the snapshot, or everything
if the mirror is new. If it fills or fails, work goes on with one copy, `status` says
so, and it is tried again every 30 s. Give a standby the same option.
While a `--state-mirror` hangs, so does the scheduler. The default one counts as failing once a step has waited 2 s for it. If that storage is slow to sync, give a quicker `--state-mirror`.

If the state's own disk is full or fails, or only the mirror has room for a graph, a `--state-mirror` **stands in**: the state moves there, and `status` says that it has one copy.
It moves back within 30 s of there being room for twice its graphs' data. Work pauses for a snapshot each way, and on the way back for writing that data.
A detached job does not give up a copy for this, so while there is one the first table applies, except that a graph which only the mirror has room for is saved there by a prompt snapshot. `status` counts it until then. A new detached job brings the state back if there is room for it, and otherwise has only the mirror's copy.
Results that only the mirror has room for go there in any case. `status` counts them, and they are copied once the state's disk has room. Until then a start with another mirror, or none, is refused, also while this one is away.

### A large cluster

Past `--direct-connections` workers (64), the scheduler starts a second process, the *multiplexer*, to serve
new connections. Give it two cores. The multiplexer needs no setting up, ends with the scheduler, and
is replaced if it fails. Large literals pass through it faster if `net.core.wmem_max` is 4 MB or more. Raise the
setting to do without, which was faster for 800 encrypted workers on the scheduler's own machine.

### Confinement

| A task cannot | Because of | Which needs |
|---|---|---|
| Read other folders, trace another process, or open its memory or descriptors | Landlock | Linux 5.19 |
| Change other folders, or open what is hidden | a mount namespace, or else Landlock | unprivileged user namespaces, or Linux 6.2 |
| Use Munge (and so Slurm), D-Bus, Docker or tmux to start something unconfined, or change the modes of other files | a mount namespace | |
| Signal another process | Landlock | Linux 6.12 |
| Change another process's limits, or type into its terminal | seccomp | x86-64 or ARM64 |

The network and subprocesses work as usual. Set-user-ID programs such as `sudo` and `fusermount` do not, nor does starting a container.
`os.rename` from one folder for data to another fails as it does between disks, and `shutil.move` works.

**Where a machine lacks one of these, its workers still run.** Each says in its messages what tasks
can do there, and `tidegraph status` shows it in red:

```
Not confined: on 16 workers, such as 1, tasks can signal other processes (Linux is older than 6.12).
```

Docker's default profile and Ubuntu 24.04 forbid user namespaces. Landlock then protects the paths,
at a price: tasks cannot add files directly to any folder above a protected path, or use what is
added there after their executor started. So it leaves out paths that are inside the worker's
working or temporary folder, and `status` names them. Keep credentials and logs elsewhere.

**Values.** An executor is sent read-only descriptors for its inputs, and sealed ones for its
results. Memory that held one client's value is reused only for that client, so a task that keeps
hold of some can spoil only its own client's values. The worker checks what an executor reports,
and treats nonsense as a crash of the task: a stray write, a message that is too long or malformed, or a false result. An executor that stops
answering between runs is ended after 10 s. If a worker breaks as it starts a run or takes in its result, that counts as the run's crash too. Spill files have no names. A neighbour that opens a value in place checks that it is the very
memory that its holder named, and checkpoints and saved results are signed, so a task can put its own bytes in place of none of them.

**Compiled code.** numbagg's kernels are shared between clients, but no task makes one. A task can only name a kernel and
its types, for a clean process to compile, which is confined too. They are kept in the spill folder only if tasks cannot reach that.

Libraries are preloaded by a thread that can only read software. With mount namespaces
and a Linux older than 6.2 that cannot be done, so none is preloaded and no kernel is shared.
A task can also name installed modules and numba functions for a new, confined executor to load in advance, which serves only the same user.

**Logs** are data. Reading one builds only containers and instances of the cores' own classes, and sets attributes on nothing else. For `tidegraph why` the
scheduler reads them, and searches only the asker's own jobs.

**Jobs' pages** and the history are shown to the job's user and to the administrator. What tasks printed, and
flame graphs, also need the very credentials that submitted the job, so a name that is issued again does not
inherit them. A flame graph is taken by py-spy, which parses memory and files that a task controls. So it has that executor's view of the files,
read-only, and can reach no other process, nor the network. Without a mount namespace and seccomp, flame graphs are refused.
It is given only the process's id, is never looked for on `PATH`, and its answer is dropped if that process has ended.

### Connections

The scheduler's port and every worker's begin with a challenge and response of fixed size, in which
each side proves that it has a key without sending it. Nothing else is decoded before that, and a
recording of it is of no use. Nor can whoever takes a port that the cluster has left relay it to another: with TLS that gains nothing, and on
loopback without TLS the proof covers both ends of the connection. A stranger has 10 seconds. At most 1,024 are kept waiting, and the
oldest makes way for the newest. After that, frames are limited in size and checksummed, and
nonsense ends only the session that sent it. The scheduler never unpickles anything. In a large
cluster its multiplexer does the encrypting. That process is given the
certificate's key through a pipe, and no credentials.

When the scheduler listens anywhere but on loopback, all of these connections use TLS 1.3, with
certificates that it generates and that cluster files pin. A cluster that is encrypted stays so unless it is told `--no-tls`, and
neither change is allowed while its state holds graphs. With `--no-tls`, someone on
the network can read the traffic, and take over a connection once it has been authenticated.

A connection to a worker's port uses TLS for the handshake, and to carry a random secret. Requests and values then travel in AES-256-GCM
records, from the `cryptography` package, under keys for that connection and direction alone. Nonces are counted, so a record that is
changed, dropped, repeated or moved ends the connection. Whoever watches the network sees sizes and timing. `net/transfer/sealing.py` has the details.

### State in your functions

As on any cluster, a task works on copies, and should depend only on its arguments.

| What a task changes | Who else sees it |
|---|---|
| Its inputs and arguments, or a closure that no other task calls | Nobody |
| A shared closure, the globals of a function, or a class, from your script or notebook | Later tasks of the same graph that happen to run in the same process |
| A module of your own | Later tasks in that process, of graphs with the same folders or the same shipped files |
| An installed library, `os.environ` | Later tasks in that process, which are all from the same client |

The last three can give an answer that no serial run would, and **Tidegraph cannot detect it**, unless the state is a random stream's.
Copies of a generator, a `BitGenerator` or a `SeedSequence` would all give the same numbers, so only one task may draw or spawn from each state of one, and any other raises.
That holds in arguments, objects, results and your own modules, and from one graph or call to the next, within limits.
It includes `numpy.random.seed` and `random.seed` at the top of your module. Tasks may still copy a generator, or seed it first, and you may seed it between calls.
Any number may fit an `SVC`, `SVR`, `Lasso` or `ElasticNet` that draws such a module's seed and does not use it. Once two processes have, a draw that is used raises.
Pass each task a seed instead. Functions such as `random.random` and `numpy.random.normal` do draw
afresh, from the generator of the process that runs them, so seeding your own has no effect on them.

Each process fills its own `functools.cache` or `lru_cache` of a module's function or method. When you call its `cache_clear`, they are emptied for your later graphs and calls. So they are when you reload the module, if yours is still empty at your next submission. If it is not, tasks import your modules afresh, unless workers import them by themselves, as through `PYTHONPATH`.
That is not so for an installed module, for a `cache_clear` that a task calls, for one that was given another name before your first submission, or for a cache that is held more deeply than by a decorator, a global dictionary or a global object of that module's class. No process runs the import again to refill one after a `cache_clear`.

A copy is a new object. But a sentinel such as `MISSING = object()` keeps its identity, in every task and on its way
back, whether you sent it, a task made it, or it is a module's global or an attribute of its class. So do `numpy.nan` and `math.nan`. An instance of a class of your own does not:
`value is MISSING` is then false, and **no error says so**.

A set keeps its order from task to task. If its members hash by address, as plain objects do, it
arrives as a subclass of `set` that remembers the order. So does a set of strings that you send or get
back, since text hashes differently in every client. Unless your process has `PYTHONHASHSEED=0`, frozensets of text in a shuffle's keys are therefore
built anew from their sorted members to choose their partitions. Equal keys then always meet, though a few go elsewhere than in a serial run.

Persisted and scattered objects of a class of your notebook run its methods with your globals as they now are. So does a function of yours inside a result,
unless a task changed its copies of them, or one is in the result too. If over 2 MiB of them have changed, a kept function raises when it uses one that did not fit. A detached job that another process
collects gives objects of that script's classes of the same names.

A function brings only the globals that it names, and a class does not bring its subclasses. A task raises if it asks for another, through `globals()`, `eval`, its frame, the script's module or `__subclasses__()`.
A numba function is refused once a global that it was compiled with has changed.

A call's function and arguments keep what they have in common, such as a model that a callback refers to,
within limits. A writable `np.memmap` arrives as a read-only copy: to fill its file, use `da.store`, or open it in the task.

Whatever passes between tasks must be picklable. A `delayed` call may return a generator that has not
been started, if just one task reads it. The reader runs it, as in a serial run. An `h5py` dataset can be sent if its file
is open for reading only.

### Dask's writers

If one of these returns, it has written what a serial run would. They are recognised by the functions
that their tasks call, however those are fused or nested, and with `compute=False` too.
A local write is synced before it counts as done, so a power cut loses none that a job has reported. An Icechunk session lasts once it is committed, and a `ZipStore` once it is closed. A file's name and real path are settled when the graph is planned.
Before a Zarr store, Parquet data set or `.npy` stack is overwritten on a cluster that confines its tasks, one task tries writing there. If it is refused, the call raises `GraphError` and the old data stays. Such a call waits for a slot, even with `compute=False`.
A repeat does not undo what a later task has done to a file. fsspec's cached listings are dropped around each write, and after any task that might have written, in the client and on workers.
After a client or its tasks write a file through `simplecache` or `filecache`, its other processes fetch that file again.
If a file changes behind such a cache, a process that fetches it raises `GraphError` if another of that client's has fetched other contents. So does a task that finds an old copy which an earlier task left in a `cache_storage` that no client uses, a `blockcache`'s too.
`pop_from_cache` or `clear_cache` in your script mends both. Fetches are remembered across a restart, and raise once a client has made two million. A copy that no task made, on a disk without extended attributes, or whose storage gives no tag, time or size, is trusted as fsspec trusts it.

| Write | After a death |
|---|---|
| New files from `to_csv`, `to_json`, `to_textfiles`, `to_avro`, `to_orc`, `to_npy_stack` and `to_parquet` (with `append` or `overwrite` too) | Repeated. A local file is built out of sight and renamed |
| The same over existing files; `to_csv` with `single_file`, `mode="a"` or `mode="x"`; `to_parquet` with `partition_on` | The partitions are repeated, in a staging folder. One *commit* for each folder then renames or appends them, at most once. The graph fails if the commit is hit, or if Parquet's summary of a partition is lost after it |
| Those of the row above that cannot be staged: on remote storage, in a read-only folder, fused with the task that reads their result, or appending to a zip file or in an encoding with a byte order mark | Each runs at most once, so the graph fails if one is hit |
| New remote files whose write is fused with the task that reads its result | The same |
| `to_sql`, `to_hdf` | The same. Those to one HDF5 or SQLite file take turns |
| Zarr: `to_zarr` with `append_dim` or `region` too, and `da.store` with any chunks, shards, or forward strides, by any path or link | Repeated. Each chunk or shard has one writer. If a shard cuts across many of Dask's chunks, they are rechunked first |
| Zarr, to an array that the graph also reads through `from_zarr`, `from_array` or xarray, by any address | Each store runs at most once. If they share chunks, they take turns |
| Zarr, where the writers of a chunk cannot be told in advance: stores that overlap or wait for each other, a target that a task computes or your own object holds, two stores that might be one | The stores take turns, each at most once |
| Icechunk's `store_dask` and `to_icechunk`, where a task covers its chunks and the session has not changed that array's | Repeated |
| Other stores to Icechunk, and those through a `CacheStore` | The client makes them, since the store's own object must know of them |

A write that runs at most once is not retried, and a rollback that reaches
it fails the graph. Tests: `tests/faults/test_writers.py` kills a worker inside each writer, and `test_remote_writers.py` does so on an S3 server;
`tests/compat/test_compat_writes.py` and `test_compat_tables.py` cover the rest.

Not promised:

* A failed graph may leave some of its files, rows or chunks written. The client removes its hidden
  folders, which have `.tidegraph-` in their names. One can remain if the client is gone, or a write began just as the graph failed.
* An overwrite that fails later has lost the old data, as in a serial run. Only one worker tries the folder first, so give all the same `--data`. With `compute=False` and no workers yet, none does.
* A store to remote Zarr with `return_stored` is repeated if its value is lost, over any change that a later task has made to its chunks.
* A repeated Zarr store reads its input again. If your own function reads that from the array being
  written, mark it `at_most_once`.

### Two graphs, one target

This covers the writers above, and those below.

* Graphs that write the same file, table, object or Zarr chunk take turns, in the order of their calls, whichever client, user or machine they come from.
  The later call waits, `submit` too, and says so after 10 s. So do `to_parquet` with `append` or `overwrite`, `to_npy_stack`, Dask's `to_zarr` to a path, and xarray's `to_zarr` with `mode="w"`, `append_dim` or variables in memory.
  A write with `partition_on` takes its turn at the whole data set. Zarr regions run at once if the boxes around their chunks do not meet.
* The scheduler grants a turn, and keeps it across restarts. It lasts as long as its graph, even if the client is killed or has detached. A client that is paused or cut off keeps others waiting for a lease at most, once its graph is done. A call that loses its turn in this way before it has sent its graph raises `GraphLost`, and sends none. So does one that has yet to put its file in place.
  What the library itself writes or removes from the client, such as coordinates, goes through a fence too.
* While the scheduler is away, a save from memory goes on without it. It raises `SchedulerUnavailable` instead if a job may be writing its target: one that has a fence, or any on remote storage.
* A Zarr array is looked at again when its turn comes. If it has grown since it was opened, the write allows for that. If it has shrunk, or its chunks, type or encoding have changed, the write is refused. Calls consolidate a store's metadata in turn.
* An append to Parquet with `compute=False` is numbered when its turn comes. Any append skips the numbers that are in use. If the data set has a `_metadata` file and has grown since the call, it is refused.
* On a file system, turns hold between clusters too. If the earlier graph cannot be seen to be alive (it is another cluster's
  detached job, or the file system's locks do not cross machines), that graph fails with an error instead.
* Once a graph has ended, however it did, none of its runs can replace or delete a file or a Zarr chunk, wherever it was frozen.
  Nor can a run whose worker has been given up for dead undo its replacement's work.
* A write that is repeated for a lost value of a finished graph changes nothing, on remote storage too. It fails if the file is no longer what it would write.
* A graph or a future's call that reads a target waits for its own process's earlier graphs that write it. So do the readers of Dask, xarray, Zarr, Iris, rasterio and h5py, your own `netCDF4.Dataset`, pandas' readers of tables, Arrow's of Parquet, and NumPy's `load`, `loadtxt` and `genfromtxt`.
  A graph is known to read by a Zarr array, or by text that names the target, its folder or a pattern there. A task that comes by the path in another way fails, and names it, if it opens the target, looks for it in vain or names it to a program. Wait for the write's job first.
* A netCDF file, raster, archive or JSON file of references that is open is read through to the end as it was opened, if it is moved, replaced or removed before the graph is submitted. One that has lost its name is copied to a hidden folder, which lasts as long as the client's process.

Tests: `tests/faults/test_two_writers.py`, `test_turns.py` and `test_lasting_writes.py`.

Not promised:

* On remote storage and tables, clients of different clusters take turns only if they are on one machine and stay open.
* `submit` returns before it has written. Your script's own `open` or listing, libraries that are not named above, and other programs see the target as it is meanwhile. So does a task that reads what its own graph writes, without depending on that write.
  A write does not wait for an earlier reader, and nobody waits to read what another process writes.
* A folder that a graph writes has its hidden fence. Python's listings in that graph's tasks leave it out, and it goes before a task that depends on all the folder's writes starts a program.
  Programs see it until then, and so does compiled code (T88). A task raises if its program's output names it. For tasks that run in the client, it goes with the client's last write. Once it has gone, a write that must be repeated fails unless its file is unchanged.
* Nor does a write that is no graph wait, such as an assignment to a Zarr array, or pandas' own `to_csv`.
* A Zarr target that a task computes is not known in advance, so it takes turns only with its own process's graphs. Its late writes are stopped only by a later graph's write of the same chunk.

### Files with one writer

This covers `to_netcdf`, `save_mfdataset`, `to_hdf5`, `rio.to_raster` and `iris.save` to
netCDF, called while a client is open.

* The path holds the complete new file, or what it held before, whether a task raises, the job is
  cancelled, or a worker, the scheduler or the client dies. If the call returns, it is the new file.
* That includes a raster's sidecars, and the file's mode, access list and extended attributes.
* A write takes its turn, as above. It raises if another program is writing the file under HDF5's lock, or changes the file while it is being added to.
* Every run of a writer fills a temporary file of its own, reads it back, and syncs it. It is renamed on the scheduler's grant.
  A writer that was given up for dead can change nothing once its job has ended.
* A writer's death costs a repeat, except between the grant and the report of the rename, when the
  graph fails. A write that has failed must be built again, and says so if it is computed twice.
* A save with `compute=False` is refused if another save has replaced its skeleton before it is computed. A second process cannot add to that skeleton with `compute=False`.
* A writer starts once its chunks exist, so it never waits in a slot, and holds one chunk at a time.
  Different files are written in parallel, unless the client writes them.

Not promised:

* With `compute=False`, the library's empty skeleton is at the path until its graph is submitted,
  as on any scheduler. If nothing has written to it when your process ends, the previous file is put back, and the
  skeleton becomes `NAME.incomplete` with a warning. One that was made before the client opened, or has been written to since, stays where it is if its graph fails.
* With `compute=False`, the client fills the skeleton where it stands if it is a raster other than
  GeoTIFF, or has an unlimited dimension under the `scipy` engine. A failure still restores the
  previous file. The `scipy` engine also allocates each whole variable in the client.
* A file that a rename cannot replace is written in place, as in a serial run: one with hard links, one that the client has open,
  or one in a read-only folder. A copy is put back if the write fails or the client dies, unless the client has the file open for writing and is adding to it.
* A raster replaces a link at its path, as GDAL does, and leaves what it led to alone.
* The files of one graph, or a raster and its sidecars, are not replaced all at once.
* If the client's machine dies, or a detached job fails unwatched, a hidden folder
  `.NAME.tidegraph-*` is left beside the file. It may hold the previous file, as `previous` or `copy-of-previous`.
  If an untouched skeleton is at the path, the next client to open or save it puts the previous file back. From another machine that takes two minutes of silence.
  If the file was being written in place, such a client raises when it opens it or adds to it, and says where the copy is.

The tests are `tests/client/test_single_files.py`, `test_previous_files.py` and `tests/faults/test_file_writers.py`.
