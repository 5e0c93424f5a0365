# V7: `modules=` through a link ships other code

**Found by:** An independent tester.

**How it showed.** A linked package was shipped under its target's name, and a linked subfolder empty.

**Cause.** The path was resolved, and the walk did not follow links.

**Fix.** A link goes by its own name and is followed. One that leads back to a folder above it is refused. Every part of a namespace package is shipped.

**Test.** `test_links_are_shipped_under_their_own_names_with_their_contents`.
