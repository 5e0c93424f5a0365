# The night on a hundred machines

## The questions

**Before the speed work.** The fixes for the night's collapse and the cap on merges have met only the simulator and one machine. Do they end the tail of merges on 100 machines? Where do the scheduler's 65 processor seconds go, when a replay of its core explains 30? What do workers' own processes and sixty clients' executors cost each machine? One machine cannot say, since it has neither the links nor the scheduler's load. The scripts are first tried on five machines.

**After it.** How long does the night take in turns with f2495060 on the same machines, calm and with the scheduler on 40% of a core? Is any value lost, or any healthy worker isolated?

**For 1,000 workers.** Does the stencil of 2 million tasks, with a fifth of the workers cut off, still fill the scheduler's core?
