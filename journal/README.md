# The journal

One entry for each decision: the problem, the options with their measurements, and what went wrong.
Entries describe the code as it was when they were written. [Architecture](../docs/architecture.md)
describes it as it is.

## The design

- [Splitting state from I/O: what others do, and what we took](state-and-io.md)
- [Streams that outlive connections](streams.md)
- [The event log](event-log.md)
- [A full disk costs memory](full-disks.md)
- [What a death costs: checkpoints, and when to recompute](recovery.md)
- [Graphs that outlast their workers](steady-deaths.md)
- [Workers whose messages arrive late](late-workers.md)
- [Closing the gaps in security](security.md)

## The client and its graphs

- [The client: telling a frozen scheduler from a busy graph](client.md)
- [Compiling a graph on the client](compiling.md)
- [The order of tasks](task-order.md)
- [Two million tasks on the client](large-graphs.md)
- [Running Dask's own tests, and what they changed](dask-compatibility.md)
- [Encoding values](values.md)

## The scheduler

- [The scheduler's process: what a message costs, and what stalls the loop](scheduler-process.md)
- [The scheduler's bottlenecks, in the order found](scheduler-speed.md)
- [A second process for a large cluster's sockets](switchboard.md)
- [Fair shares when an estimate was wrong](debts.md)
- [Keeping a grid's columns in place](bands.md)
- [Stalls of a scheduler that is crowded, or large](stalls.md)
- [Where recipes and tiny results wait](spools.md)
- [The storm, and late replies](storm.md)

## Workers

- [User code runs in a child process, and hands results over through shared memory](executors.md)
- [One memfd for each large value, recycled under a file lock](shared-memory.md)
- [Transfers: checked pieces, received in place, on the event loop](transfers.md)
- [Bad links between workers: ask the relay as well](bad-links.md)
- [Peak memory, and moving large data once](memory.md)
- [Where the time went in real workloads](data-speed.md)

## Evidence

- [The simulator, and what it found](simulator.md)
- [Can the simulator see?](seeded-bugs.md)
- [Checking the promises from outside](chaos.md)
- [Checks that were changed after they failed](changed-checks.md)
- [What real machines showed](real-machines.md)
- [The closing audit](closing-audit.md)
- [The baseline](baseline.md)
- [Configuring the peers for the benchmarks](benchmark-method.md)

## Running it

- [Workers from Slurm](slurm.md)
- [The dashboard](dashboard.md)
- [Keeping the documentation and deployment files true](docs-and-ci.md)
- [A first use, from the README alone](first-use.md)
