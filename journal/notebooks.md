# Working from a notebook

## The time left

A compressed netCDF save of 104 s said "2 s left" after 4. Its last task, `assemble`, had yet to
begin, and an operation that had not begun was taken to need as long as the others on average. Run
again with 210 MB on a loaded machine, the other tasks took 3 s and `assemble` 116 s.

| Option | Verdict |
|---|---|
| A better guess, from the bytes that it reads | Its inputs are 380 B of file names |
| No estimate while any operation is untimed | Nearly every reduction ends with one, so there would seldom be any |
| Leave untimed operations out, and say "at least" | Chosen. That save said "at least 0:00:06 left" at 2 s, and nothing from 3 s on |

The bar's fraction still uses the guess.

## Futures from `compute`

A batch of calls may hold only calls and imports, so a collection's graph cannot be one, and a
writer needs its `Job`. So the job runs as usual, and its values settle futures in the client. One
job serves a whole list, since a job for each item would run their shared tasks twice. Passing a
large value on as a literal of the readers' batch failed for the same rule. One call now relays it.

## Persisted data inside a task

| Option | Verdict |
|---|---|
| Make the chunks inputs of the task | They are found only when its function is pickled, after the graph's edges have been sent. A task that reads only a shape would wait for them all |
| Have the task's worker fetch chunks on demand | The right design for large data. It needs the cores to keep and lend values for a running task, and is not built |
| Send copies with the function, up to 100 MB | Chosen. It serves normals, masks and weights, and costs what computing them first would |

Its cost falls also on a function that names such a collection only for its shape: one fetch, and
then up to 100 MB with each graph. Futures share one scattered copy. A module's globals are sent
whether or not a task uses them, so they get no chunks. The first version also fetched for
`delayed(f)(dataset)`, since xarray's finalizer is a method of the lazy dataset. A run of 49 ordinary
operations on persisted data showed that, and no other.

## Prefect

Its annotations, such as `allow_failure`, gain a tuple each time that they are pickled. Our check on
copies caught that, and the runner registers a reducer for them. With our pins the resolver chose
Prefect 1.4.1, so its tests have an environment of their own.
