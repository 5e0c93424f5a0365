# T223: a rerun writes over the only archive of deleted inputs

**Found by** an independent tester.

**How it showed.** A task inserted a row in a database, packed six inputs with `tar`, and was killed when it had deleted three. Its rerun packed the other three over that archive, and succeeded.

**Cause,** by reading. The insert makes the run impossible to undo. Writing the archive afresh then pays its debt, though the inputs that made it have gone.

**In 2cd11efb.** The same loss.

**Fixed.** It raises, and no input is lost that the run could keep (1 GiB). What a run that cannot be undone had removed or moved after finishing a file is a debt, and is set aside. The archive is still written over: until the rerun ends, an input cannot be told from an old output that it will make again. Putting the inputs back would repeat their rows in a database.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
