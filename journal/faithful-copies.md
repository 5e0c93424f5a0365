# Copies that a reader cannot tell from the original

Seven aimed scripts gave a wrong answer, a false error or a hang, five of them with no fault at all.
Each came from a shortcut that kept a value *equal* but not *the same to its reader*.

| What happened | Cause | Now |
|---|---|---|
| 134 of 200 rows mispaired after a kill | Fingerprints sorted a set's members | The digest is of the encoded bytes |
| 1.4 kB took for ever to fingerprint | That sort visited an object once for each path to it | The same |
| A persisted frame was blamed for being random | A dtype's cache was pickled | Caches and padding are left out |
| A sum differed in its last bit | Gaps in a view were closed | They are narrowed |
| Editing a copied column edited its source | Pandas shares until a write, and pickles forget that | Each block is an array of its own |
| A generator gave 270 for 135 | It was run to its end first | The call that made it is sent |
| A random partition had two values | Fusion copied a task that an alias also read | That pair is not fused |

Looking for variants found three more. A shuffle's empty pieces were replaced by a frame with another
kind of index, masked arrays lost their strides, and Arrow columns their chunks.

## Sets

Hashing the bytes makes readers agree with each other, but not with a serial run: a set made again
from its members often has another order, and objects that hash by address have a new one in every
reader. The options, which were reasoned about and not raced:

- **Plain pickles.** A task that returns a set and a list made from it has them mispaired.
- **A subclass that remembers the order, always.** Its type is wrong for every ordinary set, and so
  is the order of whatever is derived from it.
- **Copying the hash table** (chosen), with that subclass only where hashes differ for the reader: addresses,
  and text between a client and an executor. A user's own kind of set gets a subclass of that kind. It writes CPython's own structure through `ctypes`, after probing that this looks as expected. Where
  it does not, every set gets the subclass.

A review looked for a safe replacement for `ctypes`, and found none that is as faithful. Python shows a
set's order, but not where its members sit, which slots were once used, or where `pop` looks next. All
three decide the order after the next change. `tests/values` passes on Python 3.11.7, 3.12.1 and 3.13.0,
the last two with the allocator's debugging hooks on.

A pickler never asks how to reduce a set, and `persistent_id` is called for every object. So a value
is pickled as usual, and again only if the pickler's memo holds a set.

## Views

Numpy's rounding depends on which axes can be merged and whether the innermost has gaps, not on how
wide a gap is. Exact strides would make one column of a grid as large as the grid. So a wide gap
becomes the smallest that no step can close. A gap narrower than the row keeps its size, since a step
could close it: it is not sent, but its reader pays a copy, of up to twice the size on that axis.

## Cost

`python -m benchmarks.parts.value_costs`, before → after. Times are µs, the best of six runs side
by side, on a machine with three times as much work as cores.

| | encode | fingerprint | decode |
|---|---|---|---|
| integer | 0.27 → 0.28 | 0.09 → 0.09 | 0.16 → 0.15 |
| short tuple | 0.84 → 0.83 | 0.5 → 0.4 | 0.22 → 0.21 |
| nested list | 2.4 → 3.6 | 0.94 → 0.22 | 0.4 → 0.38 |
| 100,000 floats | 910 → 974 | 7,038 → 13 | 1,523 → 1,458 |
| small array | 2.1 → 2.3 | 0.14 → 0.1 | 1.3 → 1.4 |
| dict of two arrays | 9.2 → 10 | 1.5 → 0.39 | 3.5 → 3.6 |
| 8 MB array | 2.3 → 2.3 | 106 → 107 | 1.1 → 1.1 |
| small view | 3.8 → 3.8 | 0.15 → 0.11 | 1.6 → 1.9 |
| 2 MB view | 55 → 71 | 28 → 28 | 1.2 → 1.3 |
| 2 MB view, narrow gaps | 50 → 52 | 28 → 29 | 1.2 → 67 |
| numeric frame | 13 → 13 | 1.3 → 0.12 | 8.2 → 8.2 |
| mixed frame | 66 → 67 | 2 → 0.14 | 21 → 21 |
| series | 60 → 44 | 1.9 → 0.12 | 19 → 19 |
| set of 10 | 2.2 → 26 | 5.3 → 0.11 | 0.4 → 13 |
| set of 10,000 | 697 → 6,570 | 6,871 → 1.6 | 587 → 9,530 |

Sets cost two to five times as much in all, and views somewhat more. The list of floats used to be
searched for sets object by object, because two of its bytes looked like one.

## Views of one memory

Two views in one result used to arrive as separate copies, so a write to one did not show in the other.
The pickler now notes its arrays. If some overlap, the value is pickled again with one memory for them
(`values/sharing.py`). A view that fills that memory is sent once for all. Otherwise each sends its own
elements, so a row and a column do not send their grid, though their reader allocates it.

A view of a `bytearray` or `array.array` that is in the same result is laid over that object's copy, and likewise
for a `BytesIO` or a `ctypes` object. Arrow's buffers are met as views of bytes, and rebuilt over the common memory.

A view that shares memory with a pandas object cannot be kept so simply. Whether a write through pandas reaches the
view depends on which other pandas objects are alive at that moment, and no pickle records that. Making
only the view read-only would leave that write silent. So both arrive read-only, though only the blocks concerned.
The price is an error for a reader that edits those columns and never looks at the view. To tell plain arrays from
pandas' own, a value that has both pandas objects and arrays is pickled once more, with the former left out.

## Not kept

An array comes apart from an owner of a kind that we do not know. Refusing those was rejected: objects such as scikit-learn's
trees pickle as views of themselves, and would all be refused.
Python objects cannot be laid over bytes, so overlapping views of
those arrive read-only, and a write fails. A set that needs the subclass has another `type`.
Except in a short flat container, whether equal
strings are one object still changes a fingerprint, which can cause a false mismatch but no false match.
