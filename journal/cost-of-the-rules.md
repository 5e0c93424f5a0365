# What the rules against wrong answers cost the night

Rules closed the known wrong answers before any work on speed. [Unknown code is not stopped](unknown-code-has-effects.md) on a healthy worker,
[begun files are recorded](begun-files.md), a graph keeps to one version of every library, [absent chunks are looked for again](absent-chunks.md),
and [copies that differ are refused](copies-that-differ.md). The first could lengthen a night under faults, and the others add work to tasks and graphs.

e273d4d and 1abbc84e took turns on a quiet machine of 32 cores, with 16 workers. 1abbc84e has those rules and the new confinement, and no units.
A fault began every 3 s. Every analysis ended, with the serial answer.

```sh
python -m benchmarks real-night --engines tidegraph --users 60 --scale 0.25 --gap 3 --keep-state \
    --workloads anomaly,quadratic-means,vorticity,regional-means,resample,netcdf-files
```

| Seconds | e273d4d | With the rules | Ratio of medians |
|---|---|---|---|
| The calm night | 12.2, 11.4, 10.7 | 12.9, 11.3, 12.4 | 1.09 |
| ... its median wait | 8.9, 8.0, 7.5 | 9.0, 8.0, 8.2 | 1.02 |
| The faulty night | 15.1, 17.4, 11.5 | **23.3**, 11.5, 11.4 | 0.76 |
| ... its median wait | 8.5, 8.0, 8.1 | 8.4, 7.8, 7.5 | 0.96 |
| Processor time of both, with their starts | 1,023, 1,030, 917 | 1,100, 979, 938 | 0.96 |

A round to warm up came first. Calm and faulty, it took 16.1 and 17.5 s on e273d4d, and 13.0 and 16.2 s with the rules.

**No cost shows beyond the noise,** though three runs could hide a tenth on the calm night. Every pair of ranges overlaps, and so do those of peak memory, at 15 to 18 GB.

The faulty nights fall in two groups. The fourth fault, a pause of 5 s, comes at 12 s, and the death of a fifth at 15 s. A night that has ended by then takes 11.5 s, and one that has not takes 15 s or more.
So 0.76 is no gain. The worst night met seven faults, the freeze among them, and one analysis ended 6 s after all the others.

The rules were not timed apart. This night only reads, so it says nothing of the cost of recording begun files, or of the fences for appends and S3.
