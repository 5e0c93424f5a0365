# Blobs by their digests

**The problem.** Tasks get an image of the analyst's modules, which may hold a global of 200 MB. As an ordinary blob it would be uploaded, logged, mirrored and fetched for every graph.

| Where it is kept | Verdict |
|---|---|
| Shared in memory, and logged for each graph | Each call would still write 200 MB to the state and its mirror |
| Files of their own in the state folder | They would need their own rules for room, the mirror, standing in, overflow and mending |
| As the data of a graph that the core never hears of | Chosen. The state's code needed only to look in a second table, and to count a job's blobs among its sources |

| How the client learns what to send | Verdict |
|---|---|
| Its session remembers what it has pinned | A pin must outlast a restart and a power cut, and a second script sends everything again |
| It asks before it submits | A round trip more for each call, and the blob can go between the answer and the graph |
| The graph names its blobs first, and the client asks beside its `Submit` | Chosen. A graph already waits a round trip for its `Start`, so this adds none. Recipes follow the blobs, so a graph that has arrived is whole |

**The price** is that the client keeps a copy of each blob, since it is read after `submit` has returned and the script may then change the original.

**`submit` waits until a small graph has arrived whole,** which takes one more answer but delays no task. At first it returned once the graph was accepted, with the recipes still to follow. A state disk that failed just then stopped a graph that would have run on.

**A power cut** could take a blob that another script has just sent, after ours was told not to send it. So a blob counts as present only once it is durable, or for a client that sent it. Two scripts that start together may therefore both send it, and one copy is dropped.

**A blob's number** comes from its client and the count of that client's messages. The first idea was for the client to choose it, but a number that was used again would have replayed a graph's recipes into a blob, and stopped the next start.

**Damage** fails no graph by itself, since a finished job or a dataset may never need the blob again. The blob is dropped, and runs that need it are refused as for a damaged spool. A graph finds its blobs by digest, so any later upload mends all that name it.

**Tests.** `tests/scheduler/test_stored.py` and `tests/faults/test_stored_blobs.py`.
