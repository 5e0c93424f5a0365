# One of each, and a trial of the architecture page

The tidy-up set out to merge what was written twice, and to leave `src/` smaller than it found it.
**It did not: its commits add 133 lines.** Ending the import cycles cost more than merging saved.

| Commits | What | Lines of `src/` |
|---|---|---:|
| a6143fa, 8234051, f8a8ccb, ceb2522 | Folders and names | +34 |
| f95d191, 11925db, 5d44a5f | No cycles: a part is given what it needs, and not its owner | +177 |
| d307244 | A shorter modelled network | -18 |
| 066a62f | A new user's stumbles | +19 |
| 105e435, 53e549c, 73e440d | Documents | 0 |
| 17937be | One way to ask who answers at a port. The blocking dialer (52 lines) moved to the tests, which need raw sockets | -50 |
| 5e90d81 | One reassembler for the stream and the multiplexer. A read of whole frames makes no extra call | +13 |
| 934fa5c | One search for a key, for `why` and the dashboard | -16 |
| a6bdc44, 40c4e4e | One way each to mark a task `at_most_once`, adopt orphans and check an address | -2 |
| ee88ce5 | The fault tests' proxy and the chaos runs' links share one pump | 0 |
| 9df8690 | A second search, described below | -24 |
| | | **+133** |

We expected several hundred spare lines. Vulture named 38 things, and none was dead: they are
callbacks, commands called by name, and the like. A search for shared runs of five lines found
imports, lists of constants and look-alike constructors. Comparing all functions by their tokens found
no pair worth more than a few lines.

A second search aimed for 250 lines and found 24. It traced the lines run by the cores', the compiler's and
the network's tests and by a short simulation, asked mypy for members that nothing reads, looked for parameters
that have one value, and read over half of `src/`. The lines that never ran were rare paths, or belong to tests that
were not traced (the client's, the writers' and the faults'). Nothing was left of the old scheduler core or of the earlier
executor pool. The refusals in `graph/dask/shuffles.py` still serve collections built with no client open.

## A third search

The source had grown from 58,300 lines of code to 69,300, and the aim was no growth. **The search removed about 20.**
The growth is new behaviour, each piece with tests, and what that replaced had gone with it.

| Search | Found |
|---|---|
| Vulture, and top-level names that nothing imports | 60 and 21 names. One constant was dead |
| Members that nothing reads, by mypy's types; fields that are only written; parameters that nobody passes; messages and enum members that nothing makes | Nothing dead. They are callbacks, public interface, or figures for `status --json` and the job pages |
| Shared runs of four or six lines, and functions with like tokens | About ten true pairs, of 2 to 9 lines. Two were merged: the walk of control groups, and a digest |
| Code for formats older than e273d4d's | The move of release 0.1's list of users, and `getattr` in snapshots |
| Reading about a fifth of the source, mostly the client, the compiler and the tools | One more pair |

Three things look like old formats and stayed. A private folder beside a link may hold a state that e273d4d wrote.
The folder at `users.lock` keeps an old `user revoke` from being [silently undone](bug-i19-revoked-by-an-earlier-release.md).
And e273d4d still admits a cluster file with no `home`, which costs one line.

Reaching 58,300 would mean giving up features, or moving the simulator's 8,000 lines out of the count, which simplifies nothing.

## Left apart

| What | Why |
|---|---|
| Stream frames and transfer frames | The first are small, numbered, and taken many to a read. The second are received straight into the memory where a value will stay. One reader would cost a copy of every value, or a call for every message |
| The multiplexer's records | They carry stream frames as their payload, on a trusted local socket. As stream frames they would be checksummed twice, and an inner frame at the start of a read would be taken for an outer one cut short |
| The event log's frames | A file, whose torn or zeroed tail must be told from damage. Merging would change the format on disk |
| An executor's messages | A length and no more, since descriptors must travel with particular bytes |
| The handshake | Fixed sizes, so that any two versions can refuse each other |
| `tests/support/proxy.py` | It has no queue on purpose, so that a fault can fall between any two reads |
| `graph/dask/editing.py` and `unfusing.py` | One changes calls in place, and the other lifts them out. They already share `fused` |
| The two simulators | One checks every step, with processes that freeze. The other keeps graphs as columns, to reach a million tasks. What they have in common is a ten-line event loop |
| `cli/remote.py` and `client/connection.py` | A command fails at the first fault, and a client waits and rejoins |

`sim/scenario/` (about 600 lines) is used only by tests. Moving it out of `src/` would meet the
target and simplify nothing, so it stayed.

## Five changes, from the page alone

Someone who had not written `docs/architecture.md` chose five changes, and where to make each from
the page, before opening any code. The guesses were then checked by searching the code. The changes
were not made.

| Change | Guess | What the code says |
|---|---|---|
| A command that pauses a job | `cli/operate.py`, a `Query`, `queries.py`, a stimulus for `machine.py`, `fairness.py` | Right, but the page stopped at the query, and the stimulus was inferred. It **missed** the simulator, which forges stimuli and judges them stale |
| Ping more often in a lease | `tuning.py`, `membership.py` | **Misled.** The dialer, the scheduler's driver and the simulator's deadlines each have the 15 too |
| Expire logs by age | `eventlog/retention.py`, `cli/serve.py`, `runtime/scheduler/config.py` | **Misled** on the last: a log's settings are `LogSettings`, in `eventlog/layout.py` |
| Send tasks' `logging` records to the client | `runtime/executor/runner.py`, `protocol/wire.py`, the sessions, somewhere in `client/` | **The page was silent.** It begins in `runtime/executor/printing.py` and ends in `client/notices.py` |
| Replace an executor after so many tasks | `runtime/worker/executors.py` or `slot.py`, and a setting | **Wrong.** The core decides that, in `core/worker/memory.py` |

Each guess but the last began in the right package, and none was complete. The page now has a row or
a clause for all five, and says when the protocol's version must change.

A second reader tried the mended page in the same way, on five changes that its table did not list.

| Change | Guess | What the code says |
|---|---|---|
| Change a running job's priority | `client/job.py`, `remote_graph.py`, `protocol/jobs.py`, the client's session, `machine.py`, `fairness.py` | **Partly.** Those are right, but the simulator's client and forgeries were missed |
| Checkpoints in an object store | `runtime/checkpoints/`, a flag and a setting | **Partly.** The path is also made, sent and hidden from tasks in three other modules |
| Preload another library | `runtime/executor/fork_server.py` | **Wrong** file, in the right package: `libraries.py` |
| Run another all-to-all as an exchange | `graph/compile/exchanges.py`, `graph/exchange/pieces.py` | **Wrong.** It is `graph/rewrites/` and `client/exchanges.py`, and the page named neither |
| Ship more files with a client's modules | `runtime/executor/modules.py`, `client/upload.py` | **Partly.** The client's half is `client/environment.py` |

None was wholly right. The page now covers these five too.

A third reader chose five changes before seeing the page. The first three turned out to exist, so those guesses were
checked against the real code. The table had a row near each of the five, which made this an easier trial than the second.

| Change | What the code says |
|---|---|
| A timeout for each task | **Partly**, though it was the page's own example. `model/graph.py` keeps it, not `lifecycle.py`, and the row stopped short of `Execute`, `slot.py` and the simulator |
| A cap on an analyst's memory | **Partly.** `limits.py` decides, but a cap is no setting: it goes through `cli/users.py`, `members.py` and `model/parties.py`, and the page named none of them |
| A command to cancel another's job | **Right.** Only its wording for `why` and its place among the simulator's faults were not named |
| Spilled bytes by worker, for Prometheus | **Right**: `dashboard/metrics.py`. The page did not say how a worker's figures arrive, but this one already does |
| Compress values between workers | **Partly.** Right for direct transfers, but the relay does not use their frames |

Most misses were modules that the page never named. Its map now has every package, and every module outside `graph/`,
`values/` and `sim/`, and `test_the_map_is_complete` keeps it so. The five rows are mended. Nobody has tried the page since.
