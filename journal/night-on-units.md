# The night on many machines, with units

## The question for 30 machines

One machine cannot show what links between machines cost, nor what sixty clients cost thirty
workers that each meet most of them. With units and one worker a machine, does the night of 750 GB
take 35 s? If not, is the limit the scheduler, the links, the workers' processors, or the largest job?
