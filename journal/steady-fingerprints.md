# Fingerprints that do not depend on scheduling

[J85](bug-j85-released-output-is-uncompared.md) and [J86](bug-j86-records-look-random.md) lost deterministic data because a task gave another fingerprint in a unit than outside one. An upgrade replaces every worker, so stored fingerprints had to stay good too.

| Option | Outcome |
|---|---|
| Digest a canonical form, in which equal strings are one | Not built. It needs a pass in Python over every pickle, changes every stored fingerprint, and leaves strides, dtypes and `nan` |
| Pickle without a memo | Not built. It hides real changes in what is shared, and never ends on a cycle |
| Give every reader a decoded input | Chosen. A task that cannot tell how it was scheduled cannot show it. Only a whole, large array keeps its memory, under a new header |

**Stored fingerprints.** We first meant to keep the old hand-over for old graphs. The states that af1c33f2 wrote refuted that: it lost their nested records itself, since the units of a remake are not those of the first run. Always decoding lost them too.
So for a graph of an earlier release, an executor pulls the stored fingerprints. If a container's differs, it also digests two twins in which equal strings are one object, and reports the stored fingerprint if a twin has it. A twin is an equal value, so nothing that has changed can pass.
A stored fingerprint that showed a handed-over view's strides, the identity of a dtype, or strings that were shared only in part, is not recognised. Such a value fails loudly if it is lost, as it did whenever its units differed.

**Proof.** `tests/worker/test_steady_fingerprints.py` runs generated programs of views, records and changes in place on a real executor, under five divisions each. af1c33f2 fails at the first seed. 400 programs in each of two forms now agree, and values with random contents still differ.
