# K20: a failed graph that waits for its runs goes on restoring

**Found by** the soak, seed 3366.

**Cause.** A graph that has ended stays while its writers finish, and gives up its values meanwhile. It did not give up those that a worker was still reading from a pack, so they took memory until the graph had gone.

**Fix.** `stopping.let_finish` releases those too.

**Test.** The soak has that seed.
