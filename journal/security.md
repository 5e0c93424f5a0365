# Closing the gaps in security

The handshake and TLS are in `streams.md`. Reading the code against each promise found four gaps.

- **A revoked analyst could still get in at a worker's port**, because workers derive an analyst's
  key without asking. Their graphs were cancelled, so there was nothing to read, but they could hold
  connections. The scheduler now sends workers the list of analysts who are allowed. A list of the
  revoked would grow for ever, and would have to survive restarts. The list travels on the stream
  that assignments do, so a worker knows of an analyst before it holds any value of theirs.
- **Status listed everybody's graphs.** An analyst now gets their own, and totals for the others.
- **Nothing issued a worker's file**, so in practice every task could read the administrator's. The
  scheduler's own file must go on working for workers, or the first five minutes get harder. So
  there is `tidegraph worker-file`, and a warning once a cluster has both analysts and such a worker.
- **HTTP had no credentials.**

## A token that can only look

A browser cannot do the handshake. Client certificates would be work by hand. A cookie is sent to
every port of a host, which on a shared login node includes other people's servers. So the link
carries a token in its fragment, and the page sends it in a header, as Prometheus also can. It is
derived from the cluster file's key, so nothing is stored and revocation needs nothing new.

Links get pasted into chats, and tokens into configuration files. That is why the port has no
"cancel" button: a leaked token shows names and progress, and can do nothing.

## What encryption costs

`python -m benchmarks watching`, 3 workers that send values over loopback sockets. The machine was
shared and overloaded, and the figures are medians.

| Graph | Plain | Encrypted | |
|---|---|---|---|
| Tree of 400k tasks that do nothing, 20 runs | 2.55 s | 2.86 s | 12% more |
| The same with 2M, 5 runs | 14.1 s | 15.5 s | 10% more |
| Shuffle of 2,500 values of 1 MB, 5 runs | 1.72 s | 2.38 s | 38% more |

These are worst cases, since the tasks do no work and loopback is faster than a network. Even so,
the scheduler's own cost of 0.5 µs a task (`scheduler-process.md`) would have suggested about half
as much for the tree. Its processor time rose by 9%; the workers and the client pay too.
