# Exchanges get their turn

## The problem

A rechunk's merges cannot begin until its last split is made, and they then wait for links and not for slots. In a simulated night of 2.5 TB on 100 machines, with cones, the largest rechunk made its last split after every other job had done its computing. The last 13 of 32 s were merges on idle machines.

A trace showed that it had 8 slots when it was due 22, while the largest job had 45% of the cluster. A worker is offered the first four graphs of the lineup. Those were mostly small graphs that wanted no more workers, so it went back to its own. And the rechunk was itself refused as too near its end to be worth a cut, though it has to be spread anyway.

## What was tried

Each figure is one run of the large simulator, on the lab's own graphs of seed 11, with rough sizes and times.

| Change | Seconds |
|---|---|
| Before cones: no cap on a worker's merges; at most half an even part | 54.8; 46.3 |
| With cones and the cap | 31.9 |
| An exchange's loading is billed at an eighth | 31.2, since it was not offered. It would also bend shares |
| An exchange that is being spread pays no toll, and is never a last resort | 30.7 |
| ... and a worker is offered the first four graphs that it may join | 29.8. But sixty small jobs were cut more often, and took over 1.2 times as long as one of the same size |
| ... and instead it is offered the first four, and up to four such exchanges | **28.8** |

The last was kept. It gives an exchange its share and no more, so the promise on sharing holds.

## What is left

With its share, the largest rechunk still ends its loading about two thirds into the night. Its 178 GB then take the links 7 s at least. Fetching pieces before the last split is made would hide that, but a merge would then start from a directory that is not whole.
