# N623, N625: objects that keep their hash fail or are refused needlessly

**Found by:** An independent tester, before any release had it.

**How it showed.** A tree whose nodes keep `hash((name, parent))` raised as an argument or a result. A module's object that keeps the hash of a list, or whose hash is a large index, was refused.

**Cause.** The fix for V415 worked a hash out while the parent was half loaded. It had no recipe for a list, and took any method that names both the attribute and `hash` for the one that fills it.

**Fix.** An object is made with what its hash needs. In an image, hashes are worked out until none changes. Recipes freeze lists, sets and dictionaries, and only a method that assigns the attribute counts.

**Cost.** None.

**Test.** `tests/client/test_faithful_copies.py`.
