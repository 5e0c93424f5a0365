# What is left of the modules' image

[The design](modules-as-an-image.md) is built, with [the refusal of set-ups](set-ups.md). It has never been through all of CI.

## Tests

One run of chaos, on too few cores, passed every check of safety. But 11 graphs missed the bound of 60 s and the run was cut short. It was not repeated, so starvation is only the likely cause.

Not yet run with the image: the mutants, the fleet's benchmarks, fuzzing, Dask's suites, and anything on Python 3.12.

## Targets that are missed or not shown

- The source is about 900 lines longer, where it was to be 2,000 shorter.
- A first call with own code still grows with the number of own modules, by about a third as much as before: 0.21 processor seconds with 26, against 0.04 with one. Sending only those that the graph reaches would refuse a task that imports another by name, or unpickles one of its classes. A call with only libraries' code does not grow.
- Sixty users' night has not been run with the image, calm or under faults.
- V83 and V106 are narrower, and each has an expected failure for what remains. No independent tester has yet tried to tell the remainders of V83 and V106 from right programs.

## Slow

A module whose import makes a set of text has the functions that make sets compiled again, in all own modules, at the first call. With 213 modules that took about 2 s, and the search for set-ups about 12 s.
