# Cones: one task for the work on a few chunks

## The problem

The night of 2.5 TB (seed 11) had 919,000 tasks for about 210,000 chunks. The scheduler's core was full for two thirds of it, and executors stored nearly every value between two steps.
Dask fuses only chains, and xarray's work on a chunk is seldom one. A gradient is thirteen tasks, which store eight copies of their chunk. [Units](units.md) spared some stores, but the scheduler still counted every task.

## What it gave

`lab-night --seed 12 --no-zarr`, 80 GB on 24 slots of a quiet machine of 32 cores, in turns with b425be82. The rules were made on seed 11. All six runs had one digest.

| | Before | With cones |
|---|---|---|
| **The night, s** | 34.1, 34.3, 31.3 | **25.0, 25.0, 25.9** |
| Tasks | 99,500 | 41,500 |
| Executors' seconds | 674, 613, 612 | 501, 520, 513 |
| The scheduler's | 20.8, 22.6, 20.8 | 14.5, 14.7, 16.2 |
| GB fetched | 2.6, 4.0, 1.9 | 0.5, 0.2, 1.4 |
| Clients' seconds of compiling | 6.7, 6.3, 6.6 | **9.9, 10.0, 11.4** |
| Small graphs' slowest 1%, s | 3.1, 0.9, 0.9 | 1.1, 0.8, 1.0 |
