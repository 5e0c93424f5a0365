# Where the time goes

## The question for 100 machines

On one machine the lab's night keeps its slots busy, and takes ten times its roofline. That machine has no links, and its scheduler sees 57,000 tasks.
With 2.5 TB on 100 machines of 8 cores, are the machines still mostly computing, or do they wait for links, for the scheduler or for each other? The answer decides whether quicker tasks would shorten the night at all.
