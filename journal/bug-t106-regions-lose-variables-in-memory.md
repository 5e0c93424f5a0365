# T106: region writes lose each other's variables in memory

**Found by** an independent tester. Eight threads wrote disjoint regions. A small NumPy variable with one chunk lost 16 to 24 of its 32 values.

**Cause.** The client read, changed and wrote back that chunk with no turn.

**Fix.** The call has a turn at its variables in memory while xarray writes them, and gives that up before its graph runs.

**Cost.** One more turn for each such call.

**Test.** `tests/bugs/writers/region_writes_lose_variables_in_memory.py`.
