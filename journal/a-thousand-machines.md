# A thousand machines

## The question

No graph has ever finished on 1,000 machines. One machine cannot show what a thousand real links do to the scheduler, nor whether busy workers are mistaken
for lost ones. With a tenth destroyed and a tenth cut off, is a stencil of 2 million tasks right, within 1.3 times its work? Does a rechunk of 250 GB need routing through groups?
And what does the death of a holder of 40,000 values cost, while 300 peers fetch them?

The scripts are first tried on 20 machines, since only there do they meet confinement, separate clients and real partitions together.

**Clusters of more than 500 machines were refused.** So the runs are on 500, with two workers on each for the stencil, which gives the scheduler the same load.
