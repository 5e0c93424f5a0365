# Parcels: a design, not yet built

**The problem.** The scheduler handles every task, and [used 89% of its core](where-the-time-goes.md) in the first stage of the full night. A prototype dealt in parcels of up to 256 tasks, and gave 73,000 tasks a second on half a core, against 33,000 on a whole one. It had no failures, copies, restarts or writes.

This page is what reading the cores for those gave. **Nothing here has been built or measured.**

## The design

- **The scheduler sees nodes.** A node is a task or a parcel, and has a weight: its number of tasks. It reserves that many consecutive assignments, and is named by the first, so part `i` is the name plus `i`.
- **Only harmless graphs are cut:** known code or `side_effects=False`, with no retries, resources or order. Outputs, writes, imports, exchanges and tasks with their own timeouts stay plain nodes. A graph stays whole if over an eighth is left plain, if its critical path would grow, or if a parcel's live values could pass an eighth of a worker's memory. Harmlessness is known only once the recipes are written, so that must precede the submission.
- **A parcel's recipe** is its layout and its tasks' recipes. The worker's driver splits it, and gives the layout to the core in a logged message. An offset must be in its input's manifest, or a recipe could name another's value.
- **A manifest** has each export's size and offset. It comes with `Finished`, stays in the scheduler, and goes out with assignments and copies.
- **A worker unpacks a parcel at once,** behind one facade that expands orders and packs reports. Readers outside the parcel wait for a seal, which is made when all of it is done, so nothing is built on a parcel that the scheduler has not heard of. A run that ends without a result abandons the parcel, its exports and the seal's readers.
- **A started parcel is not handed back** to even the load, or it could move for ever. A drain, a full disk or a halt still takes it.
- **Errors name the part.** Crashes are counted for each part. Everywhere else a run's task is the node.
- **Load.** A node counts as its weight in runs, up to half the worker's slots. Limits on a graph's size count tasks.
- **The simulator** keeps its plans in nodes, and refines each node into parts, so that its oracle is still for each task.

## Rejected

| Option | Why |
|---|---|
| Cones, which have one export each; or leaving each value a node | Only 2.7 times fewer nodes |
| One value that joins a parcel's exports | It copies large values |
| Estimating exports' sizes | A copy needs their list anyway |
| Numbering a parcel's tasks in a row, each with its own recipe in the spool | An index of 8 bytes a task, and the scheduler would still forward each |
