# H19: a relayed result never arrived

**Found by:** An independent tester.

**How it showed.** With 16 holders and a slow link, every piece timed out behind the others, for ever.

**Cause.** Each pull had a fixed 10 s, which counted its wait on the client's own link.

**Fix.** See [J23](bug-j23-gathering-through-the-relay.md). And only time in which no piece arrives counts.

**Test.** The script is in `tests/bugs/core/`.

**Cost.** None that we know of.
