# Units

## The problem

With large chunks, 17 of every 28 GB that the night stored had one reader, and with small ones an executor spent more time between
tasks than in them. [Inner values](inner-values.md) helped only along chains: of a reduction's four inputs, two were still stored.

## Where units are formed

| Option | Verdict |
|---|---|
| The compiler fuses cones with one output | Not built. A spike's cones held 2 to 4.5 tasks |
| The compiler cuts pieces with several outputs, and the scheduler sees only those | Not built. It is the cheapest for the scheduler. But the compiler knows neither times nor sizes, a piece that proves slow must be divided, and errors, retries, `why` and the log would each need a way back to tasks |
| **The worker forms them from a block, as it fills a slot** | Built. Times and sizes are measured by then, division is only storing what is held, and every task keeps its name |

The price is that the scheduler still counts every task. What that costs is in [the night's entry](night-on-units.md).

## What it gave

Seconds for one job of 4 GB on two workers of two slots, over the network path. These are single runs on a busy machine.

| Job; chunks | Before | Units |
|---|---|---|
| Reduction; 4 MB | 1.1 | 0.6 |
| Overlap; 4 MB | 4.1 | 2.2 |
| Overlap; 32 MB | 2.5 | 2.0 |
| Anomaly; 4 MB | 19.1 | 9.6 |
| Anomaly; 32 MB | 11.0 | 6.8 |

## What failed

* **Units from a merge to the next split.** A merge's report is what brings the next merge, whose bundles are fetched meanwhile.
  Holding it for the split took a chain of rechunks from 48 s to 66 in the simulator.
* **Long windows on workers of one slot.** A small graph waited for a whole unit, and shares were out by more than a machine. A unit is now so short that one of a worker's slots comes free every 60 ms.
* **Long windows where no reader can follow,** as when every task may have an effect. Block after block of roots was loaded, and a
  worker of 400 MB spilled half of a file that it used to stream. Roots that came without readers now count against the next block.
* An independent tester found that a divided unit's later values were zeroed if they lay past the journal's mapping, that a lapsed lease
  inside a unit was blamed on a task, and that text beside an array took no room. All three are mended, with tests.
