# Timings beside e273d4d

The two versions took turns on a quiet machine of 32 cores, for three rounds. Every answer was checked, and right.

## Tasks that do no work

`compare` and `round-trip`, on 16 workers of one slot. Each figure is a round's median, of three graphs of 100,000 tasks or of 500 round trips.

| | e273d4d | 1076f7cf |
|---|---|---|
| Tree, thousands of tasks a second | 199, 197, 238 | 180, 174, 200 |
| Stencil | 106, 99, 125 | 96, 91, 115 |
| Shuffle | 127, 114, 149 | 100, 92, 130 |
| Random, with values of 1 kB | 93, 78, 98 | 79, 62, 83 |
| One task's round trip, ms | 3.2, 5.0, 3.3 | 4.9, 6.8, 4.4 |
| ... its 99th percentile | 4.8, 8.0, 4.7 | 8.3, 10.0, 7.1 |

**The new code is slower in every pair:** by 8 to 22% in throughput, and by 1.1 to 1.8 ms in a round trip.
