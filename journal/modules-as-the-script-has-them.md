# Modules as the script has them

**The problem.** Executors import an analyst's module again, and got other values (V68, V69, V70) or repeated its effects (V67). What the script assigned in a module never arrived.

**The rule.** The script's import is the real one. An executor repeats it only for the code and for what each process must own. So it runs in the recorded folder with the recorded command line, changes no existing file, and afterwards has the script's values. A value that differs and cannot be sent raises when it is used.

| Option | Outcome |
|---|---|
| Pickle the module by value | Not built: locks and open files cannot travel, and every graph would carry its large arrays |
| Only replay the import's context | Not enough: a file may have changed since, and the script may have assigned |
| Compare, and raise on any difference | Not built: a timestamp would refuse a right program |
| Replay, then send what is small and compare what is large | Taken |

**Wrong guesses.** An independent tester found right programs that the first versions broke.

| Guess | What broke | Now |
|---|---|---|
| Containers can be matched by where they are | `ACTIVE = CASES["b"]` overwrote `CASES["a"]` | Descriptions carry identities |
| A differing array or estimator can be replaced | Its views and pipelines kept the old one | It is filled in place |
| Every small value should be the script's | A flag said that a library was set up, and executors shared one scratch folder | `module_memos` finds these in the source |
| A program whose output is unread can be left out | `os.system("which cdo")` took the wrong branch | Only commands that remove or move are, and a redirection goes to a draft |
| A module can be matched before those that import it | Their imports met values from later on, such as "already initialised" | Matching waits for the outermost import |
| Values can be matched once the import is over | A database kept another order than its list ([V87](bug-v87-two-orders-of-a-set.md)) | An order is taken as its global is bound |
| The present values are all that is needed | The script's changes could not be told from an edit, or from what an import repeats | Each global is noted as the import left it |
| What leads back to its holder is each process's own | A method's `super()` was refused. Taking copies of pint, rich and xarray for the analyst's modules showed it | It has a description of its own |
| Tracing names shows all that an edit bears on | Loops, `getattr` and `__init_subclass__` kept old values beside new code | An edit prevails unless the script has changed that entry |
| An import can be shown a copy of an earlier value | A default argument kept the copy | The object itself is set back meanwhile |
| A file that is written and read is scratch | An output that was checked got another name | Outputs and caches are told apart, by their names too |
| An identity tells the import's object from a later one | The second replacement had the first's address | The import's objects are referred to |
| Any array of the same shape can be filled in place | After `h.A = other`, a view of the old array wrote into the new | Only the import's own object is |

`module_memos` goes by names and shapes of code, so it is the weakest part. [V85](bug-v85-values-that-still-differ.md) and [N105](bug-n105-harmless-difference-is-refused.md) are what remains.

**Cost.** Each submission compares the identities of all that the modules hold, and digests their writable arrays. On an overloaded machine the tester measured 67 s for 500 calls with a 200 MB array in a helper, against 9 s before. A read-only array is digested once. A dictionary of 6,000 entries that changed between 200 graphs took 61 s against 8.

Changes deep in a large container were missed, so all of it is now watched: with 50,000 small dictionaries a call took 30 ms, against 13. With all of xarray as the analyst's own, the first submission took 5 s.
