# Encoding values

Every result is encoded and fingerprinted, so for tiny tasks this competes with scheduling. Times
are µs, the best of five runs on a machine shared with other work.

| | `cloudpickle.dumps` | encode | fingerprint | decode |
|---|---|---|---|---|
| integer | 2.0 | 0.36 | 0.14 | 0.21 |
| 1 kB of bytes | 2.1 | 0.23 | 0.15 | 0.42 |
| short tuple | 2.0 | 1.0 | 0.6 | 0.27 |
| nested list | 2.0 | 2.5 | 1.1 | 0.37 |
| small array | 13 | 2.5 | 0.2 | 1.5 |
| dict of two arrays | 17 | 12 | 1.8 | 4.5 |
| small dataframe | 72 | 87 | 3.8 | 57 |

Trying plain pickle first is tempting, but it succeeds wrongly on a class from `__main__`, by name.
So only values that cannot hold a class take a short cut: numbers, strings, short flat containers
and arrays. A numpy scalar took 15 µs through the general path, and now has a layout of its own.

Arrays do not use numpy's pickles, which copy strided arrays and datetimes through the stream and
bring read-only arrays back read-only. Ours keep the order of the axes in memory, so a transposed
array needs no copy. One with gaps is copied once more, to close them. A broadcast array is
expanded, which wastes bytes but leaves it writable.

A fingerprint is the hash of the encoded bytes, with two exceptions. If the pickle holds a set, a
second pass sorts its members by their digests. A short flat container is hashed in a form that
ignores whether equal strings are one object. Elsewhere identity does change the fingerprint, and
for mutable objects it must: `[a, a]` and `[a, copy(a)]` behave differently.

Closing gaps and sorting sets both proved wrong: see [what replaced them](faithful-copies.md).
