# Inputs that were one memory

With `b = f(a)`, the functions `lambda a: a.T` and `lambda a: a.copy().T` give the reader of `(b, a)` the same bytes and
strides. Serially their products differ in the last bits, because numpy calls BLAS's symmetric product only when both operands
begin at one address. [The fuzzer found this](fuzzer.md#operands-that-share-memory). No scheduler that sends values alone can be right for both.

## Options

These were reasoned about, and only the last was built.

- **Run `f` again in the reader.** The compiler cannot know that it returns a view, or that it may be repeated. And a
  persisted value's graph is gone.
- **Compare bytes in the reader.** Wrong for the true copy.
- **Name the base by its fingerprint, or by its assignment.** The first is a true copy's too. The second changes with a recomputation.
- **Name it by graph and task** (`values/origins.py`). That is the same after a recomputation and in a later graph, so it can be part
  of the encoded bytes, and neither the scheduler nor the worker knows of it.

## What took care

- **A decoded view has narrower gaps than the original**, so a view of it is translated back, index by index, to its place in the named memory.
- **New memory has no address in its name.** Its coordinates are those of the decoded copy, or an allocator's alignment would change fingerprints.
- **A value that stays in its executor must name things as a stored one does**, or a recomputation would mismatch. So a value that is
  known to have one reader names nothing, and any other goes as a copy if it has arrays of floats.
- **A task may have written to its input.** We need no proof that it did not: the reader compares the bits, and leaves unequal inputs apart.
- **Pandas shares memory only until a write.** Joining its arrays would let a write through, so they take no part.
- **Literals** are named by the client, in the recipe and not in the pickle, so that equal ones are still sent once.

The executor holds only weak references, so an input is freed as early as before. Inputs that do overlap cost one comparison, and a
copy as well if none of them contains the others.
