# The night at full size

## The questions

**For 100 machines.** The script's image, the recorder of files and the rules on mounts have only met one machine, where they cost at most 5%. With clients on machines of their own, does the night of 2.5 TB still end with right answers, and how long does it take beside 2cd11efb on the same machines?
What does it cost to lose a fifth of the machines and the scheduler, while one link is slow? One machine cannot say, because this night waits for links and for slow hosts. The scripts are first tried on five machines, where they meet separate clients and real faults.

**For 1,000 machines.** No graph has finished on so many. With a tenth destroyed and a tenth cut off, is a stencil of 2 million tasks right, within 1.25 times its work? Does a rechunk isolate healthy workers, now that failed tries of links do not count in a jam? That change has only had a simulated test.

**Asked on the 500, after the stencil missed.** Its scheduler used 190 µs a task, against 120 on other machines before 0.3.0. Is that the host, or the code? Short calm stencils, in turns with 2cd11efb on the same machines, can tell.
