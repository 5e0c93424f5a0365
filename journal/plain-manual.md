# A manual that an analyst can read

**The problem.** After [the last shortening](short-manual.md), each fix added a clause. The manual had 27,000 words, hardly any examples, no page for the usual job and no glossary. An independent review could not learn from it what to do. The aim was plain sentences, in under 16,000 words, with no limit, reason or upgrade step lost.

**The aim for its length is missed: it has 28,200 words,** with the new features. [A second try](reading-the-manual.md) followed. Most pages are lists of limits, and a limit in a plain sentence is longer than in a compressed one.

| Option | Words | Verdict |
|---|---|---|
| A short path for beginners: tutorial, nightly job, five rules and glossary | 1,500 more | Taken. CI runs their examples |
| Pages of reference for the writers and for what tasks inherit | No change | Taken. The guarantees went from 3,100 words to 1,500 |
| Move lists of fixes, and upgrade steps that no longer hold, [here](earlier-releases.md) | About 1,900 fewer | Taken |
| Move the architecture and the upgrade steps out of `docs/` | About 4,500 fewer | Refused: it would change only the count |
| Drop rare limits | | Refused: a limit that nobody finds is hidden |

To come near 16,000, the product needs fewer special cases: in the writers, the undoing of files, the state's copies and the sharing of slots.

The wrong example of a connection was first a `ctypes.CDLL` in the script. That is refused, but by the worker, with `CType_Type has no attribute '__mul__'`, which does not name the cause.
