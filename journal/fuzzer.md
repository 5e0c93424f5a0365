# A differential fuzzer

Random faults had given no wrong answer, but aimed tests found several that needed no fault at all:
a set's order, a drained generator, a view made contiguous. Our tests compared with `assert_eq` or
`==`, which overlook the last bit and the order, and used only the programs that we had thought of.

## The design

`tests/fuzz/` writes programs as Python source, a line at a time, from templates. A line is built as
it is drawn and dropped if Dask rejects it, so a template need not say which shapes or types it
suits, and covering a new operation takes one line. Source was preferred to a tree of operations
because a shrunk failure can be pasted into a test. Results are reduced to bytes, types and orders,
and must be equal. If the serial run raises, the cluster must raise one of the same errors.

Dropping what Dask rejects would also drop a template with a mistake in it. So `test_every_template`
builds and runs each one, and fails if it cannot.

## What it found

On the code as it was before sets, views and generators were mended, 17 of its 19 tests failed, at up
to 200 programs each. Among the shrunk programs were three of the known defects (a set's order, a
drained generator, a fused chain that ran twice), and a masked array whose fill value changed type.
Some of the 17 were faults of the reference.

## The reference was harder than the generator

"The serial answer" turned out not to be one thing. Each of these looked at first like a bug of ours.

| Difference | Cause | What the fuzzer does |
|---|---|---|
| The order of a dataset's variables after `map_blocks` | It follows a set of strings, so two serial runs differ | Both sides run in processes with the executors' hash seed |
| The last bits of `np.dot` on 36,000 elements | BLAS divides a sum among its threads, and executors have one | Both sides have one |
| A persisted `(len, "x")` came back as `1`, and a persisted set in another order | Dask reads persisted values as tasks again. We return the value | The reference persists values as data |
| `dask.compute(frame.head(compute=False), array)` | Dask can ask for more keys than collections, and then returns rows in the array's place. A client raises | It requires an error |
| The indentation of numba's `TypingError` | It varies between processes; we did not find out why | Only its first line is compared |
| The order of shuffled rows | Dask's disk shuffle depends on the order of its tasks | The reference uses the task shuffle |

## Operands that share memory

```python
a = da.random.default_rng(0).normal(size=(1000, 50), chunks=(500, 50))
dask.compute(a.T @ a, optimize_graph=False)
```

This differed from the serial run in its last bits. Serially, a chunk and its transpose are the
results of two tasks but the same memory, and numpy then calls BLAS's symmetric product instead of the
general one. On a cluster they were two copies. It also happened with Dask's optimiser on, if the
transpose was wanted as well.

`graph/dask/transposes.py` now puts a transpose inside any task that also reads its source, and the
template multiplies an array by its own transpose. That covers numpy's functions and `.T`.

It cannot cover a transpose that the user's own function makes, or two values that were both persisted.
For those, [arrays carry their origins](origins.md).
