# Pinning a graph with `resources=`

**The problem.** A graph of 26,700 brief tasks took nine times as long if all of them asked for one resource. There were three causes. The annotation turned off the layer
compiler and fusion. Each task waited for a round trip, since a worker was given no more than it could run. And none was assigned ahead, so there were no units.

**The client** looks whether every layer asks for the same. If so it compiles as if none did, and sends the need once.

**The scheduler** keeps such a graph to the workers that have it. The options, of which only the last was built:

| Option | Objection |
|---|---|
| Let tasks with needs follow one another | Their roots would still not be dealt in stretches, nor held back when memory is short |
| A new test wherever policy asks whether a worker has a graph's libraries | Fifteen places, and every later one |
| Make each distinct set of resources an environment as its worker joins | A resource named after each machine would give a thousand environments, and policy loops over them |
| A new environment for each pin | `resources={"memory": n}` would give one for each `n` |
| **Tell workers apart by their amounts of the names that graphs have been pinned by** | Chosen |

**The worker** now keeps to the amounts, since the scheduler does not count a pinned graph's runs. That replaced its special rule for cancelled runs.

A need that limits how many run at once, such as one GPU among eight slots, is spread over the tasks as before: the scheduler would otherwise take seven queued
tasks for running ones. So is that of a graph under 200 tasks. This was first decided as the graph arrived, which left one that came before its workers on the slow path.

| Seconds, on two workers of two slots and a loaded machine | Plain | Pinned |
|---|---|---|
| 26,700 small tasks | 6.1, 6.6, 5.4 | 5.7, 6.1, 4.5 |
| 1,080 tasks on 2 MB chunks | 0.93, 1.18, 0.97 | 1.18, 1.19, 0.98 |

Beside an idle worker without the resource, the pinned graph's queues were asked back 68 to 85 times in vain. They no longer are.
A graph of which only a part is annotated gains nothing.
